# rebuild_exhausts_source_heap

**Found by** an independent model testing membership.

**Symptom.** While one node rebuilt its disk, the node with the only rows of 60 groups exited with `OutOfMemoryError`, after each of its restarts too. Each group retained an entry of 8 MB.

**Cause.** The budget of a copy was only the receiver's request. A chunk has at least one whole entry, row or tail, and the source read and kept two chunks for each of 128 streams.

**Fix.**
- Each read of `CopySource` goes through the [reply queue](catch_up_large_entries_heap.md), and reserves three times its largest size for the compression.
- An ordinary read stops before an entry or a tail that may be above 1 MiB. The stream's next read then reserves for the largest item. A stream no longer loads a tail with its header.
- A sent chunk counts at its uncompressed size until it is acknowledged: 16 MiB for one receiver and the budget for all, plus one item.
- `ChunkReceiver` drops a chunk when the compressed ones fill their budget. It reserves the size in the frame's header before it decodes, and releases it when the store has the records.

**Other places.** Tails, rows and the receiver are covered above. Fetches and snapshots use the same queue. The restarts after dropped frames are in
[slow_link_rebuild_repeats_copies](slow_link_rebuild_repeats_copies.md).

**Options.** One budget for reads and unacknowledged chunks would have made each large read wait for every acknowledgement, also from a receiver that has failed.
Reserving for a large item in every read would have left one read at a time on a small heap.

**Result.** `--node-memory 768`, 120 groups with an entry of 16 MB, four times the report's volume: rebuilt in 26 s. Live after a full collection, including the writes before: 201 MiB at the source, 140 MiB at the receiver.

**Cost.** One more message for each stream, to acknowledge its last chunk. A receiver that fails holds its share until the streams expire after 20 s.

**Test.** `TransferMemoryScenarioTest.rebuildOverASlowLinkSendsEachEntryOnceAndFewAtATime`.
