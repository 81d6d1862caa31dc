# placement_snapshots_heap

**Found by** an independent model testing load.

**Symptom.** A site that became a full site of 1,200 groups with compressible values of 1 MB exited with `OutOfMemoryError` within 10 s.

**Cause.** The receiver ran 512 transfers and assumed 64 KiB for each, but a chunk has a whole row. Compressed chunks passed every limit of the link, and all were decoded at once.

**Fix.** A transfer reserves twice its chunk's largest size before it sends the request, and releases that when the store has the rows. A source whose chunk would exceed
a small reservation answers `has_large_row` with no rows, and the transfer then waits for a large one. A transfer decodes one chunk at a time, and the entries that transfers buffer have one limit for
the node instead of 32 MiB each. The source reads through the [reply queue](catch_up_large_entries_heap.md). A promotion uses the same transfers.

**Options.** Dropping chunks on arrival needs no protocol change, but wastes the link and then waits 4 s for the retry. Releasing the reservation at each timeout would drop every
late chunk on a slow link, for ever. It is therefore kept until all sources have refused with no timeout.

**Result.** `--node-memory 768`, 3,600 groups, three times the report's volume: fully replicated after 42 s, with at most 71 MiB live at the receiver and 91 MiB at the source.

**Cost.** A group that starts with a large row takes one more round trip and one more read. The smallest heap runs 160 small transfers or 6 large ones, instead of 512 and 8.

**Test.** `TransferMemoryScenarioTest.newFullSiteRequestsNoMoreRowsThanItsBudget` (23 MB in transit before, under 8 MiB now).
