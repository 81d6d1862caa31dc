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

**What remains.** A stall at the capacity leaves a debt that only refusals can pay, and the standbys, lists and handovers that it starts add to that debt. No change was built for this: the earlier attempts are in
[overload.md](../overload.md) and [outage-cost.md](../outage-cost.md), and what is left to gain is in the cost of those steps.

**Tests.** The expected failures in `NearCapacityScenarioTest`. Their model of a CPU has no priorities, so they fail far more requests than real nodes do.
