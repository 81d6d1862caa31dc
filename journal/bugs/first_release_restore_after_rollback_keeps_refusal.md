# first_release_restore_after_rollback_keeps_refusal

**Found by** the model that fixed [the case of another cluster's file](first_release_restore_keeps_contradicted_refusal.md), by reasoning. It was not run on real processes.

**Symptom.** A write with a generated id commits, and release 0.1.0 backs it up. A rollback of all disks or a `node recover` loses the commit. The group then refuses or cancels the id, and the file is restored.
A resend still gets that refusal, although the rows contain the write.

**Cause.** The file has the group's own cluster id and group id, and no generated ids.

**Open; no fix keeps both promises.** Take a second history, in which another generated id made the same write and the cancelled id never committed. The file is the same, since it has no generated ids.
The group is the same, since the rollback removed the record. There the resend must get its first result, the refusal; here it must not. An unknown outcome in both is never wrong, but gives up
[the refusals that a restore must keep](first_release_restore_forgets_generated_ids.md). That cannot be limited to clusters with a rollback, because one under 0.1.0 leaves no trace.

**Test.** `RestoredTransactionsTest.leavesACancelledIdUnknownAfterABackupWithoutIdsFromBeforeARollback`, expected to fail.
