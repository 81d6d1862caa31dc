# restore_refused_after_overwriting

**Found by** an independent model testing restores.

**Symptom.** A message reached a new group while `restore --all` verified its backup. The command overwrote every group, then gave its
`OTHER_GROUPS` refusal in the words of a refusal at the start, and left deliveries stopped.

**Cause.** The first check ran while messages were still delivered, and the deciding one after the groups were restored.

**Fix.** The deciding check directly follows `START_RESTORE`: deliveries have stopped and no group has changed. If it fails, the command
cancels its generation. No check is needed at the end: no group receives during a restore, and what a kept group sends meanwhile is delivered
afterwards, with both ends intact. The early check stays, to refuse before hours of verification.

If a restore was already unfinished, some groups may be restored, and cancelling would deliver messages between restored and unrestored groups.
The command then leaves deliveries stopped and says so, with the code `RESTORE_UNFINISHED`.

A late refusal has still ended a running backup, and raised the positions of another cluster. Raising them after the check was considered: a
leader could then have the generation but not the new positions.

**The same place: a delivery that commits late.** The check must follow every delivery that a leader evaluated before it learned of the restore.
In 0.2.0 its empty commit appended nothing, so a delivery that only a failed leader had accepted stayed undecided. One real entry is not enough
either, by reading: a leader with the old map can evaluate that entry and then a delivery, and the check's read precedes the second commit. But a
majority has the new map after the listing, so the leader has it once the first entry commits. The check therefore appends two. Groups that are
restored or emptied need neither, since a leader refuses their chunks until it has the generation. The schedule itself was not reproduced.

**Cost.** Two commits in each kept group, while deliveries are stopped.

**Tests.** `BackupRestoreTest.refusalForAMessageDuringVerificationChangesNoGroup` and `decidesTheTailOfEachKeptGroupWithTwoEntries`.
