# restore_reports_position_after_deletion

A regression of the fix of [mail_reports_erased_result_as_declined](mail_reports_erased_result_as_declined.md).

**Found by** an independent model testing that fix.

**Symptom.** The response to a restore's last chunk was lost, and the group was deleted and written before the resend. `backup restore` reported the group's current position, at which it had none of the backup's rows.

**Cause.** `GroupRestorer` repeated a chunk whose result was erased, and took the position of the repeat.

**Fix.** A committed last chunk always completes the restore, so it is not repeated, and keeps its position.

**Remains.** If the erased chunk is the first of several, the restore starts again after the deletion. That is a valid order of two concurrent operations.

**Cost.** None.

**Test.** `GroupRestorerTest.repeatsAChunkWhoseResultIsErased`.
