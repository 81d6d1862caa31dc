# fsync_without_space_stops_node

**Found by** the author of the fix for [full_btrfs_stops_node](full_btrfs_stops_node.md), as the case that it left open.

**How it showed.** `ENOSPC` from `fsync`, which NFS and thin volumes return, halted the node. The manual promises that writes wait for space.

**Cause.** The kernel may drop the pages of a failed sync and report success for the next, so every such failure was final.

**Fix.** The sync is never repeated by itself: the data is written again. A WAL frame has blocks of its own, so it counts as torn, as after a failed write. A new WAL segment is deleted,
and so are all files of a checkpoint, which is then repeated.

**Not covered.** A start whose first syncs find no space fails with "No disk space". So does the label of a new cluster version.

**Cost.** None.

**Tests.** `WriteAheadLogTest.repeatsAFrameWhoseSyncFoundNoSpace` and `DiskSpaceTest.repeatsACheckpointWhoseSyncFoundNoSpace`, on files that drop their unsynced blocks.
