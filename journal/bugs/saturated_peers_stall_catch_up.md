# saturated_peers_stall_catch_up

**Found by** the runs at scale. An independent model traced it with counters.

**How it showed.** At 90% of the capacity, the catch-up of a cut of 40 s took about 90 s, and up to 15,000 transactions failed in each second of it.

**Cause and fix.**

| Cause | Fix |
|---|---|
| A saturated loop ran one bulk event in each iteration | The bulk queue gets half as much time as the queues before it took |
| A page that took over 2 s was dropped, and three timeouts gave up the slice | A late page is applied if its cursor is still awaited. The timeouts double |
| Each new standby restarted the schedule, whose start is slow | An unfinished stream keeps its elapsed time. The entries that it had applied are not sent again |
| A node that was 100 ms behind its peers' frames ran no background step, so tails and outboxes waited too | After one lease duration, it runs one step in eight |

**Result.** In one run of the script, on cores that were shared with other work, the catch-up took 40 s, and the cluster then carried the rate again. The fixes were not measured singly.

**Rejected.** Putting only some shards back on standby. The lag lasts for several ticks, so each rule of that kind reaches all shards anyway.

**Cost.** A saturated node refuses more requests while it serves a catch-up or a copy.

**Tests.** `BulkShareTest`, `OutageProgressScenarioTest.streamAppliesLatePages`.
