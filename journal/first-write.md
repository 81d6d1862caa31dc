# The first write after a restart or a failover

## Problem

A ballot names its process, so after a restart a node led none of its groups. Each group's next write ran `Prepare` first,
however much later it came. After a restart of the whole cluster, 71% and 74% of the `mail` writes of the next 15 s paid that
round trip. A rolling upgrade did the same to every cold mailbox. A failover does it to the groups of the failed site.

Unless noted, runs used `mail` at 1,000 a second on 20,000 groups, with five local sites, the generator and the proxy on eight
vCPUs. They used commit 4c81c62, with a temporary switch for each variant. The counter `writes_awaiting_election` gives the shares.

## After a restart: resume the round (built)

Ballots are ordered by (round, site, member, incarnation). So a restarted leader can take the **same round** with its new
incarnation, and only its own dead incarnations lie between the two ballots. The old ballot's `Prepare` has already dealt with
every lower one. One question remains: did the old ballot choose an entry that is not in the leader's log? It can have, because
a leader sends `Accept` before its own sync.

The leases already answer that. `Elections.canResumeRound` requires:

| Condition | Why | A build without it |
|---|---|---|
| The promise and the last accept are in one ballot of this member | That ballot's `Prepare` finished | Missed by 600 seeds; has a scripted test |
| The new ballot keeps the round | Another member's ballot could lie in between | `agreement`, seed 147 |
| No tail | A tail must be committed again, and may change the readers | `stale read`, seed 18 |
| The site is a reader | Only readers get a group's changes before their grants | Missed by 600 seeds; has a scripted test |
| Grants from a majority | One grantor is in any majority that chose an entry | `agreement`, seed 281, and a scripted test |
| No mark | That grantor listed the entry | `agreement`, seed 80, and a scripted test |
| Each grantor durably refuses the earlier incarnations | Otherwise it could accept a delayed entry after its list | Missed by 600 seeds; `agreement` in a scripted test |

The scripted tests are in `RestartScenarioTest`. The rule passed 2,000 new seeds, with 8,628 resumed rounds, and a four-minute
`verify faults` campaign. The C++ model was not extended: its ballots have no incarnations.

I first thought the last condition unnecessary. An entry that a dead ballot never announced can be overwritten unseen, since the
local read rule covers every announced one. But the simulator checks Paxos's stricter invariant, and I did not want to weaken a
checker for an argument that nothing had checked. The condition costs up to a tick before a restarted node's first grant. My first
two scripted tests for it passed without it: the voters stalled for so long that no majority was live, and then the unsynced
entry survived the power loss. The first release grants without the condition, so a grant says whether it has it.

| Two runs each | Writes that waited for an election | Write p50 in the run on idle cores, with cold JVMs |
|---|---|---|
| Before | 2,115 of 2,959, and 2,158 of 2,905 | 120 ms |
| Resumed rounds | 0 of 3,077, and 0 of 3,032 | 55 ms |

Not built: counting the leader's own sync in every commit. It needs no lease, but one slow disk would delay commits that now go
around it, and data of the first release does not obey it.

## A planned stop: resign first (built)

After SIGTERM, a node's groups stalled as after a crash. Now the node reports itself unhealthy and stops renewing its leases, but
votes until they have ended. A successor then needs its `Prepare`, and no lease wait: the old reader still confirms. No safety rule
changed. Releasing the grants by a message would save the 2 s that the stop now takes, but would be a new lease rule.

| Five restarts in 90 s, two runs each | Failed | p99 | Slowest request |
|---|---|---|---|
| Before | 0, 0 | 926, 1,004 ms | 2,212, 2,277 ms; 2.0 s or more at every stop |
| Resigning | 0, 0 | 381, 172 ms | 2,130, 606 ms |

In the first run with resigning, other work took the machine's load average to 196. Its slowest requests came after a node's start,
not at its stop. On six cores that other work saturated, a run with resigning failed 2,014 of 49,926 requests, and one without failed
none. That was before the client learned to outlast a short overload ([overload.md](overload.md)); a later pair there failed none.

## After a failover: background takeover (removed)

Commit 8724faa has it. Each follower remembers its last 65,536 commits. When a peer is suspected, the successor takes over those
groups, newest first, at up to 2,000 a second. Site e was cut off for 20 s, after 25 s of traffic.

| | On demand, three runs | Background takeover, two runs |
|---|---|---|
| The dark site's writes that waited for an election | 67, 68, 66% | 52, 53% |
| Elections at the successor | 761, 778, 759 | 1,226, 1,213 |
| Stall of the dark site's groups | 2.1, 2.2, 2.0 s | 2.0, 2.1 s |
| In budget in the fourth second after the cut | 99.8, 99.7, 99.8% | 97.7, 100% |

The share takes a fifth of all commits as the dark site's. On saturated cores, two more pairs gave 64 and 67% against 58 and 63%.

It spent four elections to spare one write. A busy group is taken over by its next write anyway, and a cold one is not in the
list. The test flatters it, too: each of these groups is written about seven times as often as one of the customer's. And it adds
work at the moment when the successor is busiest, which is what limits the recovery at a high load.

## After a failover: other options (not built)

- **`Prepare` and `Accept` in one message,** accepted only by voters whose log is no longer than the proposer's. A later leader that
  sees such an entry at one voter and a rival at another cannot tell which was chosen. That needs Fast Paxos's larger quorums.
- **One promise for all groups of the failed node.** The successor would need a ballot directly above the failed leader's, which is
  a new ballot format. The failed node may be alive, so its ballots would have to stay refused for good, and it would lose its own
  cheap return. The latency budget already allows this round trip, so I did not take that risk. [takeover.md](takeover.md) builds it after all.

## The time until `mail` is back in its budget

| Load | In budget in each second from the cut | Target of 3 s |
|---|---|---|
| 1,000 a second | 99.7, 76.3, 91.9, 99.8, 99.5%; 99.0, 73.8, 91.3, 99.7, 99.7%; 99.7, 68.9, 92.8, 99.8, 99.8% | Met, but for one later second at 96.7% |
| 65,000 a second, 2,050,000 groups, ten nodes on 32 vCPUs, commit 9790ed3, one run | 98.0, 79.2, 35.1, 52.2, 77.7, 93.5, 97.8, 98.7, 98.8% | **Missed** |

In the large run, the stall was 3.5 s, no request failed during the cut, and the time from 3 s to the heal was 99.28% in budget. Its
first three periods of 20 s were 94.7, 98.7 and 99.3%. Those seconds were not profiled. My guess was the burst: 2 s of the dark site's
requests reach the successor together, each with an election and a group to load. [failover.md](failover.md) traces and reduces it.
