# first_release_restore_keeps_contradicted_refusal

**Found by** an independent model testing restores of 0.1.0 files.

**Symptom.** A new cluster cancelled a generated id, and then restored another cluster's 0.1.0 file that contained its write. A resend was `Refused` although the rows had its effects.

**Cause.** A backup's record of an id overrides the group's own. Such a file has no records of generated ids, and `RestoredTransactions.applyUndoPolicy` kept every refusal.

**Fix.** `RestoreChunk.is_from_other_group` marks the backup of another group or cluster. If that backup has no generated ids, `LastRestore.may_contain_refused_ids` turns the earlier refusals of generated ids into
`TRANSACTION_ID_TOO_OLD`, an unknown outcome. The records stay, so these ids never execute, and a later restore can decide them again.

**Rejected.** Doing so after every 0.1.0 file. The group would [again](first_release_restore_forgets_generated_ids.md) lose correct refusals after its own file.

**Not covered.** [The group's own file from before a rollback](first_release_restore_after_rollback_keeps_refusal.md), and a restore that an earlier release has done.

**Cost.** Two fields. After such a restore, a refused generated id that the file lacks is unknown too.

**Tests.** `RestoredTransactionsTest.leavesACancelledIdUnknownAfterAnotherGroupsBackupWithoutIds` and `BackupRestoreTest.leavesACancelledIdUnknownAfterAnotherClustersFileOfFormat1`.
On real processes, with a file that 0.1.0 wrote, the resend got `STALE_POSITION` before the fix and gets `TRANSACTION_ID_TOO_OLD` after it. The upgraded source cluster keeps its refusals.
