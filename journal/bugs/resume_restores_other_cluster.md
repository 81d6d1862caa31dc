# resume_restores_other_cluster

**Found by** an independent model trying to break the fix of [resume_drops_restore_target](resume_drops_restore_target.md).

**Symptom.** A restore into a staging cluster was resumed without its `--config`. It restored the cluster of `KOPRA_CONFIG`, which lost its later commits, and reported a resumed run.

**Cause.** The run id was bound to the backup and the options, but not to the target cluster.

**Fix.** It is bound to the cluster's id too.

**Cost.** The command contacts the cluster before it opens the backup.

**Test.** `BackupRestoreTest.resumeInAnotherClusterIsRefused`.
