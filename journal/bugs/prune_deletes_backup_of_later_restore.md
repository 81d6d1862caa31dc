# prune_deletes_backup_of_later_restore

**Found by** an independent model testing the fix of [cancelled_restore_keeps_lease](cancelled_restore_keeps_lease.md), which had caused it. No release has it.

**How it showed.** One seed was cut off from its peers. After `backup cancel`, a `restore --group --backup ID` started and was killed. `prune` deleted its backup, and `--resume` failed.

**Cause.** The lease took its count of cancellations from the map of the first seed that answered. With an outdated count, it was cancelled from its start.

**Fix.** `ClusterControl.callWithRestoreLease` reads the committed map first.

**Cost.** One more read. A group's restore from a repository needs a majority of the system shard, as it already did without `--backup`.

**Test.** `BackupRepositoryTest.cancelDoesNotEndTheLeaseOfALaterRestoreThatHasAnOutdatedMap`, and the tester's script on three nodes.
