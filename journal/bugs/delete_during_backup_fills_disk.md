# delete_during_backup_fills_disk

**Found by** an independent model testing the operator's tools.

**How it showed.** A group of 800 MiB was deleted on a full disk while a backup ran. Free space fell from 392 to 7 MiB, the backup stalled, and after a restart the node could not replay its WAL.

**Cause.** During a backup, a delete first copies each row to a before-image. The leader admitted it as a delete, and full voters took before-images of any size as bookkeeping.

**Fix.** While a cut is held, the leader refuses a client's deletes whenever it refuses puts, and its error names the backup. Such a delete would free nothing before the backup's end anyway.
A voter with a full disk treats an entry with over 16 KiB of before-images as a put.

**Rejected.** Ending the backup to make room. A client's delete would then decide whether the operator has a backup.

**Not repaired.** A node that 0.6.0 has left without space to replay its WAL needs a larger disk.

**Cost.** On full disks, deletes wait for the backup or for `backup cancel`. One full disk falls behind in a group with such a delete, as it does with puts.

**Tests.** `BeforeImageScenarioTest.deleteOnFullDisksWaitsForTheEndOfTheBackup` and `BackupCutsTest.fullDiskMissesADeleteWithLargeBeforeImages`.
