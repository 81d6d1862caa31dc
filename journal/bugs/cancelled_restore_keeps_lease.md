# cancelled_restore_keeps_lease

**Found by** a model that read the [leases of restores](prune_deletes_backup_under_restore.md).

**How it showed.** A restore was killed and cancelled. `prune` kept its backup for ever.

**Cause.** `backup cancel` does not know the repository, and only the same restore or `backup delete` removed a lease.

**Fix.** From cluster version 3, the shard map counts the cancellations, and a restore's lease names its cluster and that count. `prune` removes a lease of its cluster with a lower count once its command has stopped.

**Not covered.** A restore into another cluster than the one that prunes. `backup delete` ends its lease.

**Cost.** Each `cancel` changes the map. `prune` waits 16 s for each cancelled restore that was killed.

**Tests.** `RetentionPolicyTest.cancelEndsOnlyTheLeasesOfEarlierRestoresInItsCluster` and `BackupChangesTest.cancelCountsOnceAndOnlyFromClusterVersion3`. A script on a real node failed before the fix, and passes with it.
