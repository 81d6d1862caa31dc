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

**Result.** In two runs of the script, at 9,956 and 19,035 a second, the catch-up took 40 and 44 s. Up to 11,000 transactions a second still failed during it. Both runs also had bursts of failures
a minute later, which we did not trace: the cores were shared with other work. The fixes were not measured singly. No test covers the kept schedule.

With a core for each node, at 84% of the capacity, the catch-up of a cut of 40 s took 70 s. It failed 254,252 requests, and none in the 30 s after it.
[A cut of ten minutes](ten_minute_outage_starves_live_traffic.md) showed two more causes. The failures during a catch-up remain, as `NearCapacityScenarioTest.catchUpFailsNoWrite` shows.

**Rejected.** Putting only some shards back on standby. The lag lasts for several ticks, so each rule of that kind reaches all shards anyway.

**Cost.** A saturated node refuses more requests while it serves a catch-up or a copy.

**Tests.** `BulkShareTest`, `OutageProgressScenarioTest.streamAppliesLatePages`, `SaturatedVoterScenarioTest.laggingVoterStreamsWithoutLeavingItsStandbyAndThenReturns`.
