# row_copy_restarts_after_each_large_write

**Found by** an independent model testing the core protocol.

**How it showed.** After a promotion, a returning site copied 90 MB of a group of 30 MB, and still had no rows.

**Cause.** The copied rows are raised by the entries that follow them. An accept that was late or lost became stable without the receiver, and every voter dropped it. The receiver skipped it, and started again.

**Fix.** The source retains a group's entries while a chunk of a copy that spans several is unacknowledged, and for two lease durations after that (`TrimHolds`). The receiver takes a skip only from
that source, and otherwise fetches from it, as long as the source is live and has disk space. A promoted group also [waits for its live full sites](promoted_witness_is_never_demoted.md).

**Rejected.** Only the wait for live full sites. It ends at a lag of 1,024 entries, which a busy group reaches in seconds. Reporting the receiver's log position to the leader needs a new field in `Applied`.

**Not covered.** A restart of the source loses its holds.

**Cost.** The source keeps the entries of a copy's duration on disk, as the receiver does.

**Tests.** `OutageProgressScenarioTest.rowCopyEndsAlthoughItsReceiverMissesSomeAccepts` and `rowCopyOfABusyGroupEndsAlthoughItsReceiverMissesSomeAccepts`.
