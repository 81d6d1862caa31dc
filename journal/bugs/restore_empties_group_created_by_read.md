# restore_empties_group_created_by_read

**Found by** the model that fixed [restore_keep_erases_later_group](restore_keep_erases_later_group.md), by reading. **Partly fixed.**

**How it showed.** In 0.6.0, reads could give a position to a group that had only answered calls without writes. Backups hold it as a group without rows, so a restore emptied its later rows.

**Cause.** The state has no flag for a first write, and the position was taken as one.

**Fix.** Each commit leaves one transaction record, and only a commit without writes is a hidden entry. So a group without rows whose records are as many as its hidden entries was never written,
and a restore treats it as absent from the backup. The rule does not apply if a record may have expired or been erased, or after a restore or a use of queues. It reads only the backup, so it covers existing ones.

**Remains.** A group to which 0.6.0 gave a position for a resend or in a restore. That commit's entry and record equal those of a write that deleted the group's rows, which a restore must undo.
Treating every group without rows as absent would keep rows that the operator asked to remove.

**Cost.** A restore reads the first chunk of each group without rows.

**Test.** `BackedUpGroupsTest.recognizesAGroupWhosePositionsAreThoseOfReads`.
