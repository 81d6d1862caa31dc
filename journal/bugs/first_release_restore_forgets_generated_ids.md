# first_release_restore_forgets_generated_ids

**Found by** two independent models, by reading [the fix](first_release_file_repeats_generated_id.md) that caused it.

**The report.** After the restore of a file of 0.1.0, the resend of an undone transaction with a generated id gets `TRANSACTION_ID_TOO_OLD` instead of `TRANSACTION_UNDONE`.

**That answer is right, and release 0.2.0 gives it too.** Such a file has no generated ids, so the group cannot tell an undone transaction from one that the file contains.
`TRANSACTION_UNDONE` is final, and its caller may then apply the write a second time. The file's position proves nothing: the file may be of another cluster, or from before a rollback after which
the same id ran at a later position. docs/api.md lacked this exception.

**The regression.** The earlier fix raised the group's floor, which also deletes its records. Two answers that the group had known became `TRANSACTION_ID_TOO_OLD`:

- The refusal of a refused or cancelled id.
- After a further restore, of a backup with ids: the first result of an id in that backup, and `TRANSACTION_UNDONE` for the others.

**Fix.** The restore stores the time in `LastRestore.unrecorded_ids_end_millis`, and deletes no record. An older id with no record is refused, so the same ids execute as with the floor.
The restore of a later backup of that group takes the time as its floor. Otherwise another cluster, which has the id's record, would report as undone what the rows contain.

**Rejected.** Raising the floor but keeping the records below it. Each range delete of expired records starts at the old floor, so they would never be deleted.

**Cost.** One field in the state of such a group. The restore of that later backup still deletes the records from before the time.

**Tests.** In `RestoredTransactionsTest`, `backupWithIdsDecidesGeneratedIdsAfterABackupWithoutIds` fails without the fix.
`decidesNoResendWronglyIfSomeBackupsLackIds` checks random sequences of restores. On real processes, with a file that 0.1.0 wrote, both answers were wrong before the fix and are right after it.

**Later,** the first of the two answers became unknown again, because it [can be wrong](first_release_restore_after_rollback_keeps_refusal.md).
