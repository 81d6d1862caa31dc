# deleted_disk_proof_goes_unnoticed

**Symptom.** After its sync watermark was deleted, as systemd's `RemoveIPC` does, a node's next restart counted as a reboot. With one of three sites down, that stopped the cluster.

**Cause.** The node kept writing to the mapping of the unlinked file.

**Fix.** Once a second and at the start of a stop, the node creates a missing file again, and logs that. It does so only while it holds a peer's grant, or has no peers. Otherwise a paused, superseded process of the member
could put its older watermark in place of its successor's deleted one.

A `/dev/shm` that is neither tmpfs nor ramfs is not used. The boot id in the file's name already covers a reboot, but such a file could roll back with the disk.
A watermark that cannot be kept is a problem in `kopra status`.

**Tests.** `MappedSyncWatermarkTest.restoresADeletedFileAndKeepsItCurrent`, `restoresADeletedFileOnlyWithAGrant` and `refusesAFileSystemOtherThanTmpfs`.
