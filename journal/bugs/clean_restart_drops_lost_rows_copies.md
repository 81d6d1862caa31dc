# clean_restart_drops_lost_rows_copies

Fixed for logs of up to 64 KiB. The remainder is open as `restart_drops_large_lost_rows_copies`.

**Found by** an independent model testing recoveries.

**How it showed.** A witness had the last copy of two small writes in each of 600 groups, which `force-start` gave up. It got a SIGTERM after `status` had reported full replication.
About 500 groups then had no saved copy.

**Cause.** Entries that were not on the heap went to the queue of background saves, however few they were, and the skip discarded them at once.
That queue is in memory, saves about 14 copies a second, and drops saves beyond 16,384.

**Fix.** `ReplicaSaver.trySaveLostEntries` reads up to 64 KiB of stored entries on the event loop, and writes the copy in the batch of the skip. Such a copy never enters the queue.
On real processes, all 600 groups then had their copy after the restart.

**Cost.** The event loop may wait for the disk, once for each group that a recovery sets back and whose entries are only in the store. That was not measured with a cold cache.

**Still open.** A longer log, a copy of rows, and stored entries on a full or backlogged disk still use the queue, with its limit.
[An earlier attempt](fork_of_unequal_logs_goes_unnoticed.md#attempts-that-were-not-released) to delay the discard until a large copy is durable delayed commits by 20 s.

**Not released.** A first build also saved up to 64 KiB of rows in the batch of the skip. None of the scenario tests of recoveries that were run reached that code, so it was removed.

**Tests.** `LostRowsCopyScenarioTest.copiesOfShortLogsSurviveARestart`. `copiesOfLongLogsSurviveARestart` shows the remainder.
