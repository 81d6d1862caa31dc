# cancelled_restore_leaves_empty_group

**Found by** the model that fixed [writeless_call_creates_group](writeless_call_creates_group.md), by reading.

**How it showed.** After `backup cancel`, a group that the restore had begun to create was listed, without rows.

**Cause.** Its placement and its staged chunks counted as the first write.

**Fix.** From cluster version 3, only the last chunk creates the group. The restore marks its `SetPlacement`, and its last chunk does not choose a new home as other first writes do.

**Test.** `CancelledRestoreTest.leavesANewGroupUnwrittenUntilItsLastChunk`.
