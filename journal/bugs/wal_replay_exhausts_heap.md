# wal_replay_exhausts_heap

**Found by** an independent model testing memory limits.

**How it showed.** A node with a heap of 345 MiB and `storage_memory_mib: 1400` served one write to each of 600,000 groups. After SIGKILL, every start ended with `OutOfMemoryError`.

**Cause.** A replay covers up to two memtables, whose size does not follow the heap. `Recovery` kept a replica for every group in it, and `ReplicaPrefetcher` one for every group that
it had read. Only the running node evicted any.

**Fix.**
- Above half of `maxCachedGroups`, the replay writes back its oldest replicas and drops them, after the last record of a batch. A later record loads the group again.
- That load must see the new header, so a batch with a header is now applied before the next one is replayed, as one with a range delete was.
- A prefetch may have read the header before the eviction, and finish after it. The prefetcher therefore replaces its whole map after each eviction, and a prefetch
  picks its map before its snapshot. The map has the same limit.
- Retained entries were bounded by their number. They now also count with their bytes, since two memtables of large entries exceed a small heap too.

A crash during the replay is safe: a header is stored atomically with the effects up to its sequence, and the redo sequence does not move.

**Rejected.**
- A checkpoint whenever a memtable has that many groups. It does nothing for a node that is already in the crash loop, or whose heap is reduced.
- Removing a replica from the prefetcher when it is taken. Later batches prefetch it again, and that copy is stale after an eviction.

**Checked on real processes.** The directory that 0.2.0 could not start twice started with the same heap, and 3,000 sampled groups had their row.

**Cost.** A replay of more groups than the limit writes their headers, and reads some of them twice.

**Tests.** In `RecoveryTest`: `evictsReplicasAboveTheLimitAndLoadsThemAgainWithTheirChanges`, `usesNoPrefetchedCopyOfAnEvictedReplica` and `storesLargeRetainedEntriesDuringTheReplay`.
`ReplayWriterTest.appliesHeaderBeforeReturning`. The simulator's caches hold 1 to 40 groups, so its restarts evict too.
