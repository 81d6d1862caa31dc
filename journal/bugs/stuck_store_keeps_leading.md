# stuck_store_keeps_leading

**Found by** an independent model testing procedures, as the second half of [procedure_stack_overflow_hangs_store](procedure_stack_overflow_hangs_store.md).

**How it showed.** A node whose checkpoint thread waited for good kept its groups, refused their writes as overloaded, and had no problem in `status`.

**Cause.** Only the WAL's syncs counted for a node's health.

**Fix.** `StallDetector` compares counts of steps once a tick. After 10 s without one, the node is stalled exactly as with a hung WAL: it reports itself unhealthy, stops using its leases, and other sites
take over. `status` names the thread, and `kopra_store_stuck` has an alert. The node does not halt, and resumes by itself. It goes on voting, but at first [did not count towards a majority](stuck_store_costs_majority.md).

| Counts as a step | Why |
|---|---|
| A page that a checkpoint reads, writes or frees; a sync; a deleted file | A checkpoint may take minutes, and the apply thread may wait for it |
| A row of a read that the checkpoint waits for | A scan of a large group on a slow disk is not stuck. Rows of other reads do not count |
| A change in the size of RocksDB's tables | A flush is one call. The maintenance thread lists the files, and only after a second without a step |
| An attempt that finds no disk space | The node already reports a full disk and avoids leading. If all disks are full, reads must go on |

**Rejected.**
- A timeout on the oldest unapplied batch. It takes a slow store for a stuck one, and under overload would fail all nodes at once.
- The threads' CPU time. An endless loop would count as progress, and a wait for a slow disk would not.
- A watchdog thread. The event loop needs the verdict anyway, and a gap between its own checks shows a pause of the process, which must not count.

**Cost.** One counter increment for each page of a checkpoint, and one volatile read for each scanned row; not measured. A single sync or file write of over 10 s counts as stuck.

**Tests.** `StallDetectorTest`, `DiskStorageTest.reportsCheckpointThatWaitsForAStoppedRead`, `DiskScenarioTest.anotherSiteTakesOverFromAStuckStore`.
