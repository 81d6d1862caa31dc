# failed_file_backup_counts_as_last

**Found by** an independent model testing full disks.

**How it showed.** `backup create FILE` failed at its last write, and `status` showed a recent backup.

**Cause.** The cut was ended, with the time of the backup, before the file was synced, named and verified.

**Fix.** Those steps come first.

**Rejected.** A second change of the shard map for the time, which nodes of 0.6.0 would ignore.

**Cost.** The cut lasts through the verification of the file.

**Test.** `BackupFaultsTest.backupWhoseFileCannotBeRenamedIsNotTheLastBackup`.
