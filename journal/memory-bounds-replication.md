# Memory bounds of replication

The queues, caches, batches and maps of `replica`, `paxos`, `catchup`, `membership.copy` and the peer links. The bounds are from reading the code.

**B** is `maxBufferedBytes`: a tenth of the heap, from 40 to 512 MiB. **G** is `maxCachedGroups`: one for each 2 KiB of heap. An **item** is one entry or tail, of up to 24 MiB.
The limits are separate, and their sum is above the smallest heap: no run has filled more than a few at once.

| Structure | Bound |
|---|---|
| `BatchWriter`: open and unwritten batches | B, with 640 bytes and the id for each entry; then accepts, learns and writes are refused. One item more |
| Retained entries on the heap | The redo window: B, counted in the same way, and one batch |
| Store writes of one write-back | Its heap entries, and one delete for each run, or 32 |
| `ReplicaTable`, the eviction queue, the dirty list | G replicas and the pinned ones; G / 128 when idle |
| `HeaderCache`; `RecentRecords` | 4 G headers off the heap; 4 G bytes |
| `ReplicaCache`: actions that wait for a load | 100,000. Messages and calls of 16 KiB or more: B and one item |
| Own tails | B for large writes and elections, 2 B for small writes, and the running evaluations |
| Other leaders' tails | What those leaders propose. Above B, idle ones of 16 KiB or more are evicted after their 1 s check |
| `TailLoader` | B being read, or one item. Loads wait above B of other leaders' tails, except one each second |
| `Recovery` | B / 1,280 committed entries and one batch; the tails in the WAL; the stored tails that a record commits in part; a replica for each group in the WAL |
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

## Bounds that do not follow the heap

- The last two rows grow with the number of peers. A node that many leaders send entries of 16 MiB at the same moment holds about two copies for each of them.
- A copy stream keeps the heap entries and unwritten effects that its cached groups had when it opened. Streams that open at different times can keep parts of different redo windows.
- A copy's page pins its replicas, with the tails that it has copied: up to what the source holds for those groups.
- An election keeps the tail of each promise until it has a majority.

## Measurements

Three nodes on a shared, busy machine, `--node-memory 768`: a heap of 345 MiB and the serial collector. The figure is the most that was live after a full collection, at any node. One run each.

| Load | Live | Finished after |
|---|---|---|
| A site returns after 300 entries of 16 MB | 183 MiB | 29 s |
| A rebuild of 120 groups with an entry of 16 MB | 201 MiB | 26 s |
| A new full site for 3,600 groups of 2 MB | 91 MiB | 42 s |
| 100 s of 16 MB writes, above a link of 10 MB/s | 190 MiB | 12 s after the load |
| A rebuild with 1.8 million retained entries | 97 MiB | 29 s |
