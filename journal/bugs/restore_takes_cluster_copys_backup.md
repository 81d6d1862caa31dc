# `restore` and `prune` took a disk copy's backup for the cluster's own

**Found by** a model that started a copy of a local cluster's disk, and backed it up to the same repository.

**Symptom.** `restore --group` without `--backup` put the copy's rows into the original cluster. `prune --keep-daily 7` then deleted the original's only backup, since the copy's was later on that day.

**Cause.** Both commands compared only the cluster id, which a copy shares.

**Fix.** The shard map has the run ids of the last 256 cuts. Each manifest names its history's earlier backups in the repository. Any other backup may be of another history.
`prune` omits it. `restore` refuses it unless it is named. Taking the earlier backup instead would be wrong after a rollback of all disks, where the later one is the backup to restore.

The first fix took a backup for the cluster's own unless a remembered one preceded it. That missed a copy that had backed up first.
Now the cluster needs proof. The price is that a backup of an earlier release that precedes the last 256 cuts must be named, and deleted by its id.

**Test.** `RetentionPolicyTest.backupOfADiskCopyDisplacesNoBackupOfTheCluster`.
