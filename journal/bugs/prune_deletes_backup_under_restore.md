# prune_deletes_backup_under_restore

**Found by** an independent model testing the operator's tools, from a lead of an earlier one.

**How it showed.** An operator backed up a damaged cluster, and began to restore that day's earlier backup. The scheduled `prune` deleted it as not the day's last. A third of the groups were restored, and the only intact backup was gone.

**Cause.** A restore left no trace in the repository, and `prune` ignored `is_restoring`.

**Fix.** A restore holds a lease in the repository, of the kind that `create` has, numbered by the backup's id and by what it restores. It deletes the lease when it finishes, or when no repeat could succeed. `prune` keeps each backup with a lease, however old.
`delete` refuses while the lease is being renewed, and otherwise removes it, so an abandoned restore has an exit. `prune` also deletes nothing while the cluster is restoring, which covers a restore that may only read the repository.

**Failed attempt.** One lease for each backup. A tester found `unrelated_restore_removes_lease`: the restore of a mistyped group removed the lease of another, stopped one.

**Rejected.** The backup's id in the shard map. It is a new format, and covers neither `--group` nor a restore into another cluster. An expiry for the lease: no time is right for a stopped restore of 60 TB.

**Not covered.** A restore of a group, or into another cluster, that cannot write the repository only warns. A command of 0.6.0 ignores the lease. A delete that has passed its check can still remove a backup whose restore starts then;
`--all` verifies the whole backup before it changes a group.

**Cost.** One small write every 2 s of a restore. `delete` waits 16 s if a restore of that backup was killed.

**Test.** `RetentionPolicyTest.keepsABackupUntilItsRestoreHasFinished`.
