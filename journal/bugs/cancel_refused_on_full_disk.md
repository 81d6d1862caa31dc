# cancel_refused_on_full_disk

**Found by** an independent model testing the operator's tools.

**How it showed.** The staged rows of a restore filled the disk. `backup cancel` got `DISK_FULL`, so they stayed, and every put was refused for good.

**Cause.** The discard is a `RestoreChunk`, and none counted as a delete. Its entry also puts the small progress row, which a voter with a full disk did not take.

**Fix.** A chunk with `discards_staged_rows` is a delete at the leader, and a small row of the `RESTORE` space is bookkeeping at the voters.

**Cost.** None.

**Test.** `EvaluatorTest.discardOfStagedRowsProceedsOnAFullDisk`.
