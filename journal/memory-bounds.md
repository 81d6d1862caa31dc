# The bounds of a node's memory

Every queue, cache, batch and map of a node that grows with requests, groups, entries, rows or peers. The list comes from a search for fields with a collection type in the core, the server, the storage and
the backup tasks. The bounds are from reading the code, and the sizes of objects are estimates. Collections with one small element for each member, shard, site or procedure are left out.

**H** is the heap. **B** is `maxBufferedBytes`: H / 10, from 40 to 512 MiB. **G** is `maxCachedGroups`: one for each 2 KiB of heap. An **item** is one entry, tail or request, of up to 24 MiB.

## Requests

| Structure | Bound |
|---|---|
| `ConnectionLimiter`: connections and handshakes | One of each for each 256 KiB of heap |
| `MeteredSocket`: open calls, unread requests and unsent responses | H / 3, at least 96 MiB, mostly off the heap |
| `UnfinishedMessages`; `InputQueue` | H / 4, from 64 to 256 MiB; 16 MiB for each priority and one read for each socket, off the heap |
| `RequestQueue` | Twice 16 MiB at the decoded size, and one item each |
| `CallTable`, and what refers to its calls: `WriteQueue`, `TurnQueue`, `JobQueue`, `CurrentReads`, `ReadBatcher`, `Forwarder`, `AbandonedCalls` | B at the decoded size, and one item. A call that has timed out stays in those for up to about a second |
| `ResponseSink`, `BatchSession` | 32 MiB for a connection and 128 MiB for all, at the encoded size |
| Small reads on workers; `ImmediateReads`; the jobs of `ReadBatcher` | B / 2 in permits of 256 KiB; 16 jobs of one client batch each; 64 reads for each group with large unwritten effects |
| Large reads; large writes; bulk writes | 64 MiB of rows and one item for each permit. B / 64 MiB permits of the first two kinds, at least one; one of the third |
| Small evaluations | 256 KiB read and 256 KiB written for each call, and 8 MiB of entries for each job. 64 workers run, and up to 1,024 if jobs block |
| Procedures in the node; in a child process | H / 4 allocated by all running calls; H / 2 in each child's own heap. A large result needs a permit |
| `WorkerPool`, `Reactor`: jobs and events | One for each call, permit, load or frame in these tables |
| `Pins`; `ConnectionPins` | 4,096, with B / 2 of effects; 16,384 ids |
| `WatchRegistry` | G / 2 watches, which share their changes. Selections of ranges take 16 MB in each tick |
| `ChangeHistory` | H / 16 and 20 MiB off the heap; 24 MiB of decoded entries and one item; 16,384 quotas |
| `LoadSampler`, `SlowRequests`, `ReaderPromotion`, `ReplicaLog`'s lagging groups, `IsolatedRunner`'s fatal calls | 16,384 ids in each of two windows; 10 lines; 1,024 ids; 1,024 ids; 10,000 hashes |

## Queues and background work

| Structure | Bound |
|---|---|
| `DispatchBudget`: payloads that are read or in flight | B / 2 and one item; an eighth more for the entries of new senders |
| `OutboxDispatcher`, `DeliveryStream` | 50,000 senders and as many streams, of about 300 bytes each, and 20,000 streams for each of B / 16 MiB listings |
| `ReceiptQueue` | 32,768 receipts of about 150 bytes for each sender, which leave within 0.5 s unless its cleanup is refused |
| `HandlerTimeouts`; `DeadLetterCounts` | 10,000 messages; G / 8 ids |
| `Scrubber`, `ScrubSchedule`, `ChecksumResponder` | 32 comparisons, a page of 256 ids, 1,024 answers |
| `TaskExecutor` | H / 8 for the groups of restores and verifications; 3 packs of 4 MiB and 8 copies of a few MiB |
| Backup tasks | 128, of which a command sends a few at a time. Each holds the index of one partition: about 20,000 groups, or one shard if that has more |

## Replication and peers

| Structure | Bound |
|---|---|
| `BatchWriter`: open and unwritten batches | B, with 640 bytes and the id for each entry, and 160 for each applied mutation; then accepts, learns and writes are refused. One item more |
| Retained entries on the heap | The redo window: B, counted in the same way, and one batch |
| Store writes of one write-back | Its heap entries, and one delete for each run, or 32 |
| `ReplicaTable`, the eviction queue, the dirty list | G replicas and the pinned ones; G / 128 when idle |
| `HeaderCache`; `RecentRecords` | 4 G headers off the heap; 4 G bytes |
| `ReplicaCache`: actions that wait for a load | 100,000. Messages and calls of 16 KiB or more: B and one item |
| Own tails | B for large writes and elections, 2 B for small writes, with 160 bytes for each mutation. One item more for each permit |
| Other leaders' tails | What those leaders propose. Above B, idle ones of 16 KiB or more are evicted after their 1 s check |
| `TailLoader` | B being read, or one item. Loads wait above B of other leaders' tails, except one each second |
| `Recovery` | B / 1,280 committed entries and one batch; the tails in the WAL; the stored tails that a record commits in part; a replica for each group in the WAL |
| `RowOverlay`: decoded tails and unwritten effects | Counted in those two, once. A group's writes and its batched reads each have a copy, as does each large read, outbox read and copy stream while it runs |
| `ActiveGroups` of `Replicator`, `Elections` and `WritePipeline`; `BatchLeader`, `BatchFollower`, `OverdueCheck`, `Timers` | Some hundred bytes for each pinned replica or pending call; batches end after 1 s |
| `ChangeLog`, `StoredLists` | About 100 bytes for each accept of the last second, or of the storage backlog; the lists are on disk |
| `LeaseHolder`, `BacklogReader` | One reply and two pages of about 8,192 changes for each peer |
| `ListedGroups`; `WorkIndexScan` | 262,144 buckets, fewer on a small heap; 4,096 ids for each of 5 kinds |
| `HeaderCheckpoints`, `ChangedGroups` | 4,096 requests; 60 bytes for each group that changes during a peer's resync, until the next resync |
| `InterleavedRuns` | 40 bytes for each retained run that 0.2.0 stored for an id with U+0000; it does not grow |
| `ReplyQueue`: replies being built | B for live requests and B for background work, or one item each. A compressed item takes up to four times its size |
| `ReplyQueue`: unacknowledged copy chunks; large replies on links | 16 MiB for a peer and B for all, and one item; B for all links and the replies that had started |
| `ReplyQueue`: waiting requests | 16,384 for a peer, for up to 4 s; about 300 bytes and a pinned replica each |
| `SnapshotReceiver` | B of chunks, B of buffered entries, 512 transfers |
| `LogStream` | 64 pages of up to 512 KiB, less on a small heap: B |
| `BackgroundRepair` | 16,384 repairs of about 100 bytes and a pinned replica, for 1 s each |
| `ChunkReceiver` | B of compressed chunks and one more; B / 2 of decoded ones, or one item |
| `ShardCopier`: pages | G / 2 pinned replicas, with a header from each source |
| `CopySource`: streams | 2,048, each with up to 512 group ids and a store snapshot |
| `Messenger` | 1 MiB and one message for each peer and lane, until the end of the iteration |
| `PeerLink` | For each peer and lane: 16 MiB (4 MiB of control frames) and one frame; 1 MiB and one frame encoded for the socket. Accepts share the bytes of their tails |
| `PeerConnection` | For each connection: 2 MiB of decoded frames, and one frame as received and decoded |

## Storage

| Structure | Bound |
|---|---|
| Memtables, the page cache, roots, RocksDB's cache | `storage_memory_mib`, off the heap |
| `BatchQueue`; `MutationList` | The batches of `BatchWriter`; the keys of one entry |
| `ReplayWindow`, `ReplayWriter` | 4 MiB and one batch |
| A checkpoint | About 32 MiB of summaries, a page for each tree level and thread, and 8 bytes for each cached page that it frees |
| `SegmentSet`, `SegmentPool`; `OpenSegments` | About 200 bytes for each file of up to 64 MiB; a quarter of the file descriptors |
| `Generations` | One small object for each checkpoint that a pin or a copy stream still reads |

## What the list showed

[procedure_writes_exhaust_heap](procedure_writes_exhaust_heap.md) and [decoded_overlays_exceed_budgets](decoded_overlays_exceed_budgets.md) had no bound that followed the heap, and are fixed. These remain.
No run below ended a node through one of them, so nothing was built for them.

| Gap | Why it stayed small |
|---|---|
| The budgets are separate. At the smallest heap of 345 MiB, those on the heap add up to about three times that | Large requests of one node pass through the same few permits, so its budgets are not full at once. The worst run had 224 MiB live. A common budget would need an order among the kinds of work that cannot deadlock |
| Peer frames, and other leaders' tails, grow with the number of peers | Shards are assigned in ranges, so a node has one or two peers in each site unless the sites differ much in size. That case was not run. Forwarded calls and responses count at their encoded size until the loop takes them |
| A copy stream keeps the heap entries that its groups had when it opened, and a page keeps the tails that it has copied | A stream holds only one shard's part of a redo window. The tails are within their leaders' budgets |
| An election keeps the tail of each promise until it has a majority | A candidate whose own tails are full starts no election with a large tail, and drops a promise that would give it one. So it holds at most one copy of them for each site |
| Receipts have no limit for the node | They accumulate only while a leader refuses its own cleanups and other leaders take its deliveries. That was not run |

## Leads from reading

| Lead | Result |
|---|---|
| Stored tails at a restart; a size before its checksum | [slow_link_uncommitted_tails_heap](slow_link_uncommitted_tails_heap.md) |
| Timed-out calls in `WriteQueue`; `Sender.startQuery` | [large_messages_exhaust_heap](large_messages_exhaust_heap.md) |
| A child process's writes | [procedure_writes_exhaust_heap](procedure_writes_exhaust_heap.md) |
| References to `System::exit` | [exit_reference_ends_node](exit_reference_ends_node.md) |
| The budget for retries; a forward's large response | [large_message_serializes_retries](large_message_serializes_retries.md), [large_forwarded_read_never_completes](large_forwarded_read_never_completes.md) |
| No repair while the stream follows a busy group | [catch_up_slower_than_one_groups_writes](catch_up_slower_than_one_groups_writes.md) |
| Decoding for watches on the event loop | [lagging_watches_thrash_decoded_cache](lagging_watches_thrash_decoded_cache.md) |
| A site's first returning node makes the others absent | [returning_site_evacuates_slower_nodes](returning_site_evacuates_slower_nodes.md) |
| Of five sites, c misses an entry with a message, and then a and b fail | Not reproduced in the simulator, with 14 delays of the failure from 0.1 to 3 s, nor with c cut off and a small or a large entry. `DeliveryScenarioTest` keeps three of the delays |

## Measurements

A shared machine with far more runnable threads than cores, so the times say little. Three sites and `--node-memory 768` unless stated: a heap of 345 MiB and the serial collector.
The figure is the most that was live after a full collection, at any node. Between collections a node uses most of its heap. One run each.

| Load | Live | Finished after |
|---|---|---|
| A site returns after 300 entries of 16 MB | 183 MiB | 29 s |
| A rebuild of 120 groups with an entry of 16 MB | 201 MiB | 26 s |
| A new full site for 3,600 groups of 2 MB | 91 MiB | 42 s |
| 100 s of 16 MB writes, above a link of 10 MB/s | 190 MiB | 12 s after the load |
| A rebuild with 1.8 million retained entries | 97 MiB | 29 s |
