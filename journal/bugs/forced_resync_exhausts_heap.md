# forced_resync_exhausts_heap

**Found by** an independent model testing forced starts, on real processes (f94849e4, and an earlier build of this release).

**How it showed.** Three sites, one a witness, had 350,000 groups with ids of 200 bytes, and `--node-memory 512`, which gives a heap of 230 MiB. Both full sites were restored from copies of the empty cluster and forced.
After 100 to 150 s one of them exited with `OutOfMemoryError`, in 3 of 3 runs, with 8 and with 4,096 shards. No client ran, and the machine's load average was about 100. The cluster had no majority meanwhile.
The restarted node resynced again, and no run waited for the end of that. No loss of data was shown, and larger heaps were not tried with this schedule. A restart with the current disks passed.

**Cause.** It rests on heap histograms, one thread dump and the code, and is not confirmed by a patch. The header listings of a resync are in no memory account.

- `ShardCopy.retryStep` repeats each of up to 512 unanswered listings every half lease. `CopySource.listHeaders` starts a worker job for each repeat, without a bound. One histogram had 69,034 headers in unsent replies.
- With 8 shards, the dying node had 316 worker threads, nearly all in `ScopeIndex.readChangedHeaders`. Each page reads all changed headers of its shard, so it outlasts the retry interval, and `WorkerPool` adds a thread for each stuck job.
- `ShardCopier.getPageGroupCount` bounds the requester's pages by a count of groups, beside a full replica cache. Each forced node is the other's source, so it holds both kinds.

**State.** Open, with no attempt. The source could run one listing for each requester and shard, and both sides could charge their pages to the memory pool.

**Test.** `SlowCopySourceScenarioTest.sourceRunsOneListingForRepeatedRequests`, which is expected to fail. A source whose workers are suspended for ten leases gets one request 20 times, and then sends 20 pages.
It shows only the first cause, and does not measure the heap.
