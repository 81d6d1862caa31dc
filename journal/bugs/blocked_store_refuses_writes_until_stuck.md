# A blocked store refuses writes until it counts as stuck

**Found by** a model that blocked the syncs of one node's store for 40 s under load, while it tried to show [K13](k13_write_overload.md). 5,583 requests failed as `OVERLOADED`, 1,565 of them at a healthy site.

**Reproduction.** Three sites, `mail-write` on 5,000 groups, the syncs of c's store blocked for 40 s. Each row is one run, on cores that other work shared.

| Node memory, writes a second | Fix | Failed |
|---|---|---|
| 1,024 MiB, 2,000 | No | 0 of 130,201 |
| 512 MiB, 2,500 | No | 0 of 187,998 |
| 400 MiB, 5,000 | No | 11,766 of 349,998; 9,448 of them at c, in the two seconds around the takeover |
| 400 MiB, 5,000 | Yes | 0 of 349,998; the slowest took 7.8 s |

The load average was 98 in the third run and 58 in the fourth, so the fix may not explain all of the difference.

**Cause.** The node refuses every write once its backlog is full, but stayed healthy until [its store counted as stuck](stuck_store_keeps_leading.md) after 10 s. The Java client fails requests after
5 s of overload. So it takes a backlog that fills within about 5 s, which is why the first two runs passed. Other sites forward writes to that leader, and get its refusals too.

**Not explained.** The first report had 1,565 failures at one healthy site and none at the other. That did not repeat: the healthy sites failed 533 requests in the third run, 10 s after the takeover.
Their latency had risen steadily since, with two nodes doing the work of three on saturated cores. The first report's cores were saturated too.

**Fix.** A node also counts as stalled if its backlog is full and its store has written no batch for a lease duration (`BatchWriter.isStoreBlocked`).

**Cost.** An overloaded store that waits that long for a checkpoint now hands over its groups, and catches up afterwards. If a majority does so at once, writes get `NO_MAJORITY`
instead of `OVERLOADED`. [Reads go on](stuck_store_costs_majority.md), without which this timeout had been rejected.

**Test.** `DiskScenarioTest.anotherSiteTakesOverFromAFullBacklogBeforeTheStoreCountsAsStuck`, which fails without the fix.
