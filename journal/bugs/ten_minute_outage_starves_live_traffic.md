# ten_minute_outage_starves_live_traffic

**Found by** the [run with 40 million groups](../scale-runs.md), whose catch-up did not end at 300,000 requests a second. That run was not repeated.

## Method

Five nodes of 2,560 MiB, the proxy and the generator shared eight virtual CPUs. The machine's other CPUs were saturated by other work. a1 and d1 each had a tmpfs of 10 to 11 GB with the default reserve.
The other three shared a large disk, so their reserves were never at risk.

```sh
kopra cluster start --directory $D --members-per-node 1 --node-memory 2560 --trust-local-clocks
kopra bench outage --config $D/client.yaml --outage-site c --groups 1200000 --median-messages 1 --cycle-writes \
  --rate 48000 --warmup 30 --cut-after 30 --cut-duration 600 --duration 1350
```

At 60,000 a second the healthy cluster failed nothing, and had about 92% of its writes in budget. So 48,000 is four fifths of the rate by which the manual defines the safe load, and 1.6 times that load.
The rate at which it starts to fail requests is higher, and was not measured: the retained entries would not have fitted on the disks.

## Result

Each column is one run, with the load on throughout.

| | Before | After |
|---|---|---|
| Failed during the cut, of 28 million | 1,840 | 0 |
| Groups that c had to repair | 1.2 million | 1,219,141 |
| The standby ended after | 240 s | 240 s |
| Failed in that time, of 11.5 million | 3,965,730 | 1,766,961 |
| Lowest goodput in 10 s | 16,900 a second | 32,400 |
| Other nodes on standby | All four, for up to 130 s | e1, twice for a few seconds |
| Failed later | 42,787 | 652 |
| The catch-up ended after | 560 s | 493 s |
| Full disks | None | None. a1 grew from 1.5 to 8.1 GB |
| Verification | Not run: stopped at the end of the catch-up | No stale read in 51.7 million; all 1.2 million mailboxes had every message |

No node but c reported a message older than 4 s in the second run. c counts the outboxes of its outdated replicas, and reported ages up to the length of the cut.

## Causes and fixes

The counters of the first run showed both. They were not measured singly, and the second build also lets a node with a [slow store](store_stall_sustains_overload.md) shed its shards.

| How it showed | Cause | Fix |
|---|---|---|
| Every node's standby stayed at about 2,800 of 4,096 shards for 100 s | A slice doubles while it fits in one page. A stream that started again therefore reached the unfinished shards with a slice of about a thousand, which has one page in flight | A slice that needs another page gives half of its remaining shards to a new transfer |
| After a stall of seconds, b1 was on standby for 50 s | Its stream compared every group that was retained for c. It was behind its schedule of 10 s, and so yielded to no peer | After an outage below 10 s, a node omits the shards in which another voter has lagged for 16 times as long. The change lists name what it has missed there |

**Cost.** Such a node repairs the groups of those seconds singly.

**Built and dropped.** The backlog of 11 million changes fell by only 7,000 to 20,000 a second at first, so it got a schedule. But its rate rose to 50,000 by itself once the repairs had ended, so the schedule never ran on a cluster.

**What remains.** A stream that is behind its schedule yields to no peer, so 15% of the requests failed during the standby. That is [saturated_peers_stall_catch_up](saturated_peers_stall_catch_up.md).

**Tests.** In `OutageProgressScenarioTest`: `streamReadsSeveralPagesAtOnceAfterManyShardsWithoutEntries` and `shortStallComparesNoGroupThatALongAbsentSiteHasMissed`.
