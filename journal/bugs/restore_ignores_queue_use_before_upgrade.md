# restore_ignores_queue_use_before_upgrade

**Found by** an independent model testing upgrades.

**Symptom.** `restore --all` of another cluster's backup did not refuse, although a group outside it had received a message under 0.1.0.

**Cause.** The check reads `uses_queues`, which 0.1.0 did not have and the migration does not set.

**Fix.** An export also reports the flag if the group has a high-water mark or a dead letter, and a restore sets it if the backup has marks.
That repairs migrated data and existing backups. The first version read the marks of a group that was created after the cut, which saves no
before-images; `BackupCutsTest` caught it.

A sender of 0.1.0 with an empty outbox has no trace of its own, but its receivers' marks name it. So when the backup is of another cluster and
some group would be kept, the command also reads every group's marks, and refuses if one names a group outside the backup.

**Cost.** One seek in each export of a group that never used queues; in that one case, a read of every group before the restore.

**Tests.** `RestoredTransactionsTest.exportsAReceiverOfAnEarlierReleaseAsUsingQueues`, `GroupRestorerTest.restoresAGroupWithMarksAsUsingQueues`,
`BackupRestoreTest.refusesIfOnlyAReceiverShowsThatAnotherGroupHasSent`.
