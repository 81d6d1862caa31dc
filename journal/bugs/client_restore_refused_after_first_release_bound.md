# client_restore_refused_after_first_release_bound

A regression of the fix of [first_release_restore_forgets_generated_ids](first_release_restore_forgets_generated_ids.md).

**Found by** an independent model testing that fix.

**Symptom.** A file of 0.1.0 was restored while the clocks were an hour ahead. After their correction, a client certificate could not restore the group's own new backup: "Correct that clock".

**Cause.** That fix moved the bound for generated ids to a new field. `RestoredTransactions.checkFloor` included the field for the backup, but not for the group, so an equal bound looked like a raise.

**Fix.** Both sides use `computeBackupFloor`.

**Also found:** [first_release_restore_keeps_contradicted_refusal](first_release_restore_keeps_contradicted_refusal.md).

**Cost.** None.

**Test.** `RestoredTransactionsTest.clientRestoresItsOwnBackupWhileTheClockIsBehindARestoreWithoutIds`.
