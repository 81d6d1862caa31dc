# pause_near_capacity_fails_requests

Also `slow_node_fails_requests`, and the leads `second_site_pair_failure_fails_requests` and `messages_arrive_late_after_faults`. The first two are open.

**Found by** the [outage](../outage-cost.md) and [admission](../admission.md#a-stall-near-the-capacity-does-not-end) runs.

**Method.** Five nodes had one core each, and the proxy and the generator three. The rest of the machine was busy. `mail` had 100,000 groups. At 50,000 a second, the healthy cluster failed nothing,
kept 78% of the writes in budget, and c1 began to shed, so that is about its capacity. Each row is one run, with [the stream's fixes](ten_minute_outage_starves_live_traffic.md). Every run passed its verification.

| Fault | Rate | Failed | With the load still on |
|---|---|---|---|
| b1 is paused for 1 s, and c1 15 s later | 50,000 | 564,219 | The failures ended 25 s after the second pause |
| a1 has a third of its CPU for 30 s | 45,000 | 109,522 | None failed in the first 20 s, in which a1 shed all shards. Then c1 fell behind too. They ended with the fault |
| c is cut off for 40 s | 42,000 | 254,252, all after the heal | The standby took 50 s, and the catch-up 70 s. None failed after it |
| a and b are killed, and a and c 16 s after their restart has ended | 8,000 | 0 | |

**So no failure sustained itself,** and the second pair failed nothing. No node that stayed up and connected reported a message older than 10 s, so one that is 40 s late was not reproduced.
The cut site reported up to 52 s, and a restarted node 21 s: a node also counts the outboxes of its outdated replicas.

**What remains.** A stall at the capacity leaves a debt that only refusals can pay, and the standbys, lists and handovers that it starts add to that debt. The earlier attempts are in
[overload.md](../overload.md) and [outage-cost.md](../outage-cost.md), and what is left to gain is in the cost of those steps.

**Attempts in the simulator** (commits 93255d61, a6fc3df2 and 56def13f, not released). The scenarios also charged the modelled work to the nodes' CPU clocks, so that the load reports show it.
A cluster counted as busy while a node was saturated or backlogged, or used 60% of its loop. Each figure is one deterministic run. Nothing ran on real processes.

| Change | Failed of 160 writes after the pause | Failed of 120 beside the slow node |
|---|---|---|
| None | 159 | 108 |
| No shedding for 8 leases after a pause, with or without postponed standbys | 159 | 108 |
| Both, and twice the suspicion timeout while busy | 57 | 101 |
| Both, and three times that timeout | 0 | 101 |
| Three times that timeout, and no shedding at all while busy | 0 | 101, and a slow store never shed its shards |
| Shed only what fits into the receiver's idle time | 159 | 108, with half of the shards shed |

So the pause passes only if takeovers wait too. A node cannot tell a paused leader from a dead one: after a power loss of the busy leader, the first write took 4.5 s instead of 2.3 s.
That is a longer timeout in every real failure under load. Limiting the shedding gained nothing: the writes also fail if the slow node sheds no shard.

**Tests.** The expected failures in `NearCapacityScenarioTest`. Their model of a CPU has no priorities, so they fail far more requests than real nodes do.
