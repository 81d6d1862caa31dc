# first_release_restore_after_rollback_keeps_refusal

**Found by** the model that fixed [the case of another cluster's file](first_release_restore_keeps_contradicted_refusal.md), by reasoning.

**Symptom.** A write with a generated id commits, and release 0.1.0 backs it up. A rollback of all disks or a `node recover` loses the commit. The group then refuses or cancels the id, and the file is restored.
A resend still gets that refusal, although the rows contain the write.

**Cause.** The file has the group's own cluster id and group id, and no generated ids.

**Fix.** After the restore of any backup without generated ids, the earlier refusal of a generated id is an unknown outcome, `TRANSACTION_ID_TOO_OLD`. The record stays, so the id never executes, and the restore of a backup with ids decides it again.
The rule reads `has_generated_ids`, so it also covers a restore that an earlier release has done.

**A wrong argument.** No answer is exact: in a second history another id made the same write, and both the file and the group are the same. That was taken as a proof that no fix exists. But an unknown outcome is right in both.

**Cost.** The group [no longer repeats](first_release_restore_forgets_generated_ids.md) a correct refusal after its own 0.1.0 file. That cannot be limited to clusters with a rollback, because one under 0.1.0 leaves no trace.

**Tests.** In `RestoredTransactionsTest`, those whose names start with `leavesACancelledIdUnknown`. With real processes of 0.1.0, a rollback and an upgrade, the resend got `STALE_POSITION` before the fix and gets `TRANSACTION_ID_TOO_OLD` after it.
