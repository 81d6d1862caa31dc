# restore_drops_ids_of_emptied_group

A bug of the fix of [restore_keep_erases_later_group](restore_keep_erases_later_group.md), which no release has.

**Found by** an independent model that read that fix.

**How it showed.** A restore had emptied a group, which then finally refused a named id. After a restore into a new cluster, that id committed.

**Cause.** An unwritten group is restored as its records alone, and only those of position 0 were taken. But a group that a restore has emptied, or that has recorded `PERMISSION_DENIED`, is unwritten above position 0.

**Fix.** Every record is taken, at position 0, after the same undo policy as in any restore. Retryable refusals are left out, as they are there.

**Cost.** None. A restored `PERMISSION_DENIED` has position 0, so a client reports it as unknown; the id never executes.

**Test.** `UnwrittenGroupTest.addedRecordsIncludeARefusalAbovePositionZero`.
