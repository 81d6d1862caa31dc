# catch_up_large_entries_heap

**Found by** two independent models, one testing load and one testing partitions.

**Symptom.** A site returned after 130 groups had each committed 16 MB. The leader exited with `OutOfMemoryError`, and then each other voter that the site asked.

**Cause.** The requester's window counted groups. The source started a store read for each fetch at once, each read loaded at least one whole entry, and the link
dropped most of the replies only after they were built. The log stream also loaded each large entry, only to omit it.

**Fix.** `cluster/ReplyQueue` admits every reply that reads entries or rows for a peer: fetches, an election's entries, log pages, snapshot chunks and copy chunks.
- It reserves the largest possible size from a `ByteBudget` before the read. The store cannot tell a value's size, but a header's runs tell whether an entry
  can be above 1 MiB, so a reply reserves either its target plus 1 MiB, or plus 24 MiB. One reservation always proceeds.
- It starts nothing while the peer's link has 4 MiB queued (8 MiB for live requests), or while all links together hold the budget. `Network.countQueuedBytes` is new for that.
- It drops the repeat of a request that waits or runs, or whose large reply is still in the link's queue.
- Live requests have their own budget.

The log stream stops before a run that may have a large entry, without reading it. Messages and calls that wait for their group's load are now bounded in bytes.

**Other places.** `Acceptor.handlePrepare` and `Replicator.sendRetainedLog` read through the same method as a fetch, and so through the queue. The loads of stored tails are in
[slow_link_uncommitted_tails_heap](slow_link_uncommitted_tails_heap.md), and `SnapshotSender` in [placement_snapshots_heap](placement_snapshots_heap.md).

**Options and wrong guesses.** An entry's size in its key or header would be exact, but is a format change, and the stored logs of 0.2.0 would still lack it. Dropping a fetch
when the budget is full idles the link until the retry a second later. The first version checked the links before the wait for the budget, not after it. A unit test with ten peers
showed that all ten then proceeded.

**Result.** `--node-memory 768` (345 MiB of heap), 300 entries of 16 MB: fully replicated 29 s after the restart. The most that was live after a full collection, including
the writes before: 183 MiB at the leader, 129 MiB at the returning node.

**Cost.** At most about 15 store reads run for one peer at a time, and one with a large entry. The entries of a run with a large one, and those that format 1 retained, take
the repair of single groups instead of the stream.

**Tests.** `TransferMemoryScenarioTest.sourceLoadsMissedEntriesOnlyAsFastAsTheLinkTakesThem` (110 MB in transit before, under 8 MiB now), `ReplyQueueTest`, `ByteBudgetTest`.
