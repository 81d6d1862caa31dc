# The bounds of a node's memory

The bounds that are multiples of B have since become the maximums of accounts in [one pool](memory-pool.md).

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
| Large reads; large writes; bulk writes | 64 MiB of rows and one item for each permit. B / 64 MiB permits, and at least one, for reads, for procedures and deliveries, and for other writes; one for bulk writes |
| Small evaluations | 256 KiB read and 256 KiB written for each call, and for each job 256 KiB of entries and one call more. 64 workers run, and up to 1,024 if jobs block |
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
| `BatchWriter`: open and unwritten batches | B, with 640 bytes and the id for each entry, and with applied effects at their decoded size; then accepts, learns and writes are refused. One item more |
| Retained entries on the heap | The redo window: B, counted in the same way, and one batch |
| Store writes of one write-back | Its heap entries, and one delete for each run, or 32 |
| `ReplicaTable`, the eviction queue, the dirty list | G replicas and the pinned ones; G / 128 when idle |
| `HeaderCache`; `RecentRecords` | 4 G headers off the heap; 4 G bytes |
| `ReplicaCache`: actions that wait for a load | 100,000. Messages and calls of 16 KiB or more: B and one item |
| Own tails | B for elections, B less the other leaders' tails and at least B / 4 for large writes, 2 B for small writes, with 160 bytes for each mutation. One item more for each permit, or [what its units covered at the start](bugs/partial_permits_bypass_tail_budget.md) |
| Other leaders' tails | 1.5 B, one item, and one more each second, for accepts of 16 KiB or more; what those leaders propose in smaller ones. Above B, idle ones of 16 KiB or more are evicted after their 1 s check |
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
| `PeerLink` | For each peer and lane: 16 MiB (4 MiB of control frames) and one frame; 1 MiB and one frame for the socket. Accepts and large frames share the bytes of their tails |
| `PeerConnection` | For each connection: 2 MiB of decoded frames and one below that size. Larger frames, as received and decoded: B for all, or one item |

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

[procedure_writes_exhaust_heap](bugs/procedure_writes_exhaust_heap.md) and [decoded_overlays_exceed_budgets](bugs/decoded_overlays_exceed_budgets.md) had no bound that followed the heap, and are fixed.
So is the copy of a frame [for each peer](bugs/peer_frames_copied_for_each_peer.md). These remain. Only the first has ended a node in a run: [budgets_exceed_small_heap](bugs/budgets_exceed_small_heap.md).

| Gap | What limits it |
|---|---|
| The budgets are separate. At the smallest heap of 345 MiB, those on the heap add up to about three times that | Large requests of one node pass through the same few permits, so its budgets are seldom full at once |
| Unsent frames, small received frames and tails of small accepts grow with the number of peers | Shards are assigned in ranges, so a node has one or two peers in each site unless the sites differ much in size. That case was not run. Forwarded calls and responses count at their encoded size until the loop takes them |
| A copy stream keeps the heap entries that its groups had when it opened, and a page keeps the tails that it has copied | A stream holds only one shard's part of a redo window. The tails are within their leaders' budgets. Not run, and not ruled out for many streams at once |
| An election keeps the tail of each promise until it has a majority | A candidate whose own tails are full starts no election with a large tail, and drops a promise that would give it one. So it holds at most one copy of them for each site |
| Receipts have no limit for the node | They accumulate only while a leader refuses its own cleanups and other leaders take its deliveries, up to 5 MB for each sender. That was not run. A plain limit for the node would let a few such senders stop all deliveries |

## Leads from reading

| Lead | Result |
|---|---|
| Stored tails at a restart; a size before its checksum | [slow_link_uncommitted_tails_heap](bugs/slow_link_uncommitted_tails_heap.md) |
| Timed-out calls in `WriteQueue`; `Sender.startQuery` | [large_messages_exhaust_heap](bugs/large_messages_exhaust_heap.md) |
| The queue of bulk writes keeps timed-out waiters | No longer: `LargeWrites.removeExpiredWaiters` covers it at each tick |
| A child process's writes | [procedure_writes_exhaust_heap](bugs/procedure_writes_exhaust_heap.md) |
| References to `System::exit` | [exit_reference_ends_node](bugs/exit_reference_ends_node.md) |
| The budget for retries; a forward's large response | [large_message_serializes_retries](bugs/large_message_serializes_retries.md), [large_forwarded_read_never_completes](bugs/large_forwarded_read_never_completes.md) |
| No repair while the stream follows a busy group | [catch_up_slower_than_one_groups_writes](bugs/catch_up_slower_than_one_groups_writes.md) |
| Decoding for watches on the event loop | [lagging_watches_thrash_decoded_cache](bugs/lagging_watches_thrash_decoded_cache.md) |
| A site's first returning node makes the others absent | [returning_site_evacuates_slower_nodes](bugs/returning_site_evacuates_slower_nodes.md) |
| Shard maps slow a rebuild over a slow link | Not changed. A rebuild of 60 MB in 4,096 shards over 2 MB/s took 93 s, three times the link's time for the rows. The maps' bytes were not measured |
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

Later runs, of other volumes and shapes. Each finished its work unless the row says otherwise.

| Load | Live | Finished after |
|---|---|---|
| Five sites; a partition ends after 240 entries of 15 MB | 170 MiB | 64 s |
| A site returns after 130 entries of 100,000 small rows | 90 MiB | 29 s |
| A rebuild of 120 groups with an entry of 100,000 small rows | 104 MiB | 40 s |
| 200 s of 1 MB writes, 64 at a time, above a link of 2 MB/s | 137 MiB | 54 s after the load |
| 900,000 keys of 1,000 bytes, short keys between them, and `erase-deleted` | 57 MiB | 70 s |
| Five sites; 30 messages of 20,000 puts for 100 receivers each | 75 MiB | 77 s |
| Watches and commits of 100,000 mutations: 3,000 of one range; 500 of distinct ranges; 300 on range deletes | 117 MiB | 167 s; 62 s; 43 s |
| The same with 30,000 watches of one row each | 32 MiB, in a later run; at most 132 MiB after a young collection | 302 s, at the rate of the budget for selections. Each had its row once, and another group's writes took at most 0.6 s |
| SIGKILL after 600,000 groups with ids of 200 bytes, `storage_memory_mib: 1400` | 161 MiB | 41 s |
| A rebuild with 5.4 million retained entries and a short id | 90 MiB | 44 s |
| A new full site for 200 groups of 50,000 small rows | 53 MiB | 15 s |
| A restore of 120 groups of 100,000 small rows | 72 MiB | 32 s |
| Five sites that each lead writes of 16 MB; one is killed and restarted | 224 MiB | 34 s after the load |
| Four sites forward conditional writes of 100,000 steps to a fifth | 80 MiB | 5 s after the load |
| A witness forwards 64 reads of 300,000 small rows at a time | 104 MiB | 3 s after the load |
| 200,000 groups, large writes at two sites, reads above the size limit, a rebuild and a backup, all at once | 232 MiB | 117 s. An earlier run on a busier machine reached its timeout of 180 s in the backup |
| An import of small rows above a link of 1 MB/s, with conditional writes | 135 MiB | 29 s after the load |
| One message whose handler writes 15 MiB to each of 150 groups | 221 MiB | 65 s |
| Five sites with large and small writes above links of 10 MB/s, and large scans | 263 MiB | 35 s after the load |

## Starts on the disks of release 0.2.0

Release 0.2.0 ran each trigger until a node exited, and its stopped nodes were restarted once. This build then started on the same disks with the same heap, finished the work,
and had the sampled rows, or each message once. The time includes the start of the cluster.

| Bug | `--node-memory` | 0.2.0 exited again | Finished after | Live |
|---|---|---|---|---|
| `catch_up_large_entries_heap` | 1024 | Yes | 77 s | 135 MiB |
| `rebuild_exhausts_source_heap` | 768 | Yes | 42 s | 122 MiB |
| `retained_log_trim_heap`, about 625,000 entries | 768 | Yes | 65 s | 89 MiB |
| `segment_summary_exhausts_heap` | 768 | Yes | 52 s | 45 MiB |
| `large_messages_exhaust_heap` | 768 | Yes | 54 s | 94 MiB |
| `wal_replay_exhausts_heap` | 768 | Yes | 60 s | 84 MiB |
| `put_to_system_group_halts_cluster` | 768 | Yes | 38 s | 32 MiB |
| `truncated_page_file_halts_node` | 768 | Yes | 43 s | 32 MiB |
| `procedure_writes_exhaust_heap` | 1024 | Yes | 51 s | 246 MiB |
| `restore_small_rows_exhausts_heap`; the restore was repeated | 1024 | No | 48 s | 84 MiB |
| `slow_link_uncommitted_tails_heap` | 1024 | No | 43 s | 34 MiB |

`placement_snapshots_heap` did not end 0.2.0 in this run, at 428 MiB live. Its report, like those of the range watches and of the damage in a checkpoint, has no crash loop. The cause with a `noexec` directory is not on the disk.
