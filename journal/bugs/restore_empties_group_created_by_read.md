# restore_empties_group_created_by_read

**Found by** the model that fixed [restore_keep_erases_later_group](restore_keep_erases_later_group.md), by reading. **Partly fixed.**

**How it showed.** In 0.6.0, reads could give a position to a group that had only answered calls without writes. Backups hold it as a group without rows, so a restore emptied its later rows.

**Cause.** The state has no flag for a first write, and the position was taken as one.

**Fix.** Each commit that writes leaves a transaction record above position 0. So a group without rows whose records are all at position 0, or refusals, was never written,
and a restore treats it as absent from the backup. The rule does not apply if a record may have expired, or after a restore or a use of queues. It reads only the backup, so it covers existing ones.
It also keeps the rows in `grpc_refusal_creates_group_before_finalize`, where a refusal gives the position below cluster version 3.

**Failed attempt.** Comparing the number of records with that of hidden entries, which also covered later calls without writes. A tester found `restore_skips_emptied_group`: a change of
the readers is now a hidden entry without a record, so two of those masked two writes.

**Remains.** A group that has answered a call without writes after 0.6.0 gave it a position, or that got one for a resend or in a restore. That record equals the one of a write that deleted the group's rows, which a restore must undo.
Treating every group without rows as absent would keep rows that the operator asked to remove.

**Cost.** A restore reads the first chunk of each group without rows.

**Test.** `BackedUpGroupsTest.recognizesAGroupWhosePositionsAreThoseOfReads`.

**No fix of the remainder is possible.** Under 0.6.0, let a group answer a call without writes, and get position 1 from reads. In one history, two more calls write nothing. In the other, the first puts a row and the second deletes it.
Neither `TransactionRecord` nor `GroupState` of that release says whether an entry wrote, and its history ids hash the transaction id and the proposer, not the effects. So the backups are equal, and so are the live groups after equal later writes.
The restore must keep those writes in the first history, and remove them in the second. A refusal of the restore would hit every group that was empty at the backup and has rows now.
The expected failure is `BackedUpGroupsTest.recognizesAGroupThatAnsweredACallAfterThePositionOfAnEarlierRead`.
