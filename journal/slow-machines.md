# Slow and restarted machines

## Problem

A node that answered heartbeats was healthy, however slow. With its process stopped for 75 ms of every 100, its clients waited for seconds, and nothing moved.
A restarted node took all its groups back after 2 s, while it was still interpreting. Each client guessed with its own limit when that node was ready.

## Design

Both cases use one state. A node **sheds** its last N shards: it reports N to its peers and clients, its successor starts a [term](takeover.md) there, and its clients
send those shards to that successor. While it sheds every shard it declines grants, so no commit waits for it. It goes on voting and reading its change lists, and
no peer suspects it. No decision affects safety.

| Question | Rule |
|---|---|
| A late tick | 5% of the clients' batches waited 25 ms for the loop; or a sync has waited 100 ms; or 5% of the frames were 25 ms late on the links to most peers |
| Slow | 15 of the last 25 ticks were late |
| Who may shed | Its successor is fast and has loop time to spare, and a majority is live and sheds nothing without it |
| Who may not | A node that substitutes for another, has a peer on standby, started in the last minute, or whose request rate has just doubled. A saturated one, unless it serves clearly less than its successor |
| Resuming | After 20 s without lateness, then 80 and 320 s if it happens again. After a restart, 2 s |
| Pace | Shards worth 400 requests a second in each tick that is not late. So an idle cluster hands everything back at once |

## Options

| Option | Verdict |
|---|---|
| Report the node as unhealthy, as a planned stop does | Peers would not count its vote toward a live majority, and would abandon their forwarded calls |
| Time the heartbeats | 20 samples a second, on a lane that has priority and carries no load. 5% loss shows in one of them |
| Probes on the live lane | More messages. Each frame already has its sender's time, and the excess over the fastest recent frame needs no common clock |
| Peers vote on who is slow | The node needs only their view of each link. One slow peer delays one link, so "most links" assigns the blame |
| Shed only some shards of a slow node | Its leases cover all of them, so commits in the others would still wait for it |
| Shed at syncs of 50 ms | The leader syncs while the entry travels, and reads need no sync. The detour would put every read out of budget |
| The client's slow start ([cold-start.md](cold-start.md)) | Removed. It also slowed the return to a warm node after a cut, and did not move leadership |

## What went wrong

- **A node shed during a benchmark's load, and 4,278 groups got the wrong home for good.** A group's home was the site that received its first write. The run then stayed at 97% in budget.
  A redirected commit now names its client's site.
- **The slow node took its shards back at once.** My rule was to resume when the successor is slow too. The successor always is for a few seconds, because it gets the waiting
  requests. Up to 17,000 requests a second then failed. A node now resumes only if it has recovered, or if most of its peers are slow.
- **In the simulator the successor shed in turn,** to a third site. Hence the rule about substitutes.
- **Cold code looks like a slow machine.** A node shed when reads began, a minute after its start, and another during a peer's catch-up. Hence the last exclusions. They are
  heuristics; a needless shedding costs that node's home reads one short round trip for half a minute.
- **A write in flight at a change of term waited for the next tick** before it was abandoned. It now goes to the new leader at once.
- **Busy groups stayed at the slow node.** A successor that was behind in a group passed its writes back, and the slow node won an election in a higher term. `LeaderChoice` now avoids a site that sheds.
- **A restarted node took its leases at once,** and its groups' writes took 1.2 s. A node that stalls in its first second suspects every peer, and concluded that nobody else could serve. I inferred that cause and
  reproduced it in the simulator. A node with no majority now decides nothing.

## Hedging

A leader sent an entry to the witnesses when a full site's vote was 50 ms late, and took that whole site as late. It now keeps TCP's estimate for each peer. The margin is 50 ms or the estimate
of the fastest follower, if that is more. In the simulator, with 40 ms added to every frame, the witnesses got entries before and get none now. This was not timed by itself.
A margin under 50 ms was not tried, since each hedge adds two followers' work for a second.

## Measured

`mail` at 60,000 a second on 100,000 groups and five four-core machines, with the shared calendar and a recorded history beside it. The generator reported latency as a multiple of the healthy budget for each home, and
added 35 ms to redirected requests, since it had no delay to any site. The hosts were shared, and the successor's machine lost up to 43% of a core. No finished check found a violation, and no booking failed.

| Fault | Build | Its groups' p99 from 10 s on, in budgets | Failed |
|---|---|---|---|
| c stopped for 75 ms of every 100 | a014a9c | 4.4 to 8.6 | 0 |
| | 123362b | Over 4.9; b was overloaded | 30,244 |
| | c9b831b | 2.2 to 4.7, from 7 s on | 0 |
| | With a guard against surges that was later reverted; 75% in budget before the fault | c shed nothing, and requests timed out. The run was not verified | Many, for 38 s |
| c on one core | 123362b | 1.0 to 3.4; it shed nothing | 0 |
| a loses 5% of its packets | a014a9c | 1.8 to 3.1 | 0 |
| d has 55 disk operations a second; 75 gave syncs of 36 ms | a014a9c | 1.8 to 13; it shed after 20 s | 0 |

**The target of two budgets is missed.** The detour takes 1.4 budgets of a read, so the successor would need a p99 of 15 ms at twice its load. Most of what remains is the successor's CPU.

| Restart at that load | Build | Result |
|---|---|---|
| c is killed, and loses its disk proof | c9b831b | None failed. Once it ran again, one node logged one request over 500 ms. 99% in budget 25 s after the kill |
| The same | Before the last two fixes | b was overloaded, and requests failed |
| SIGTERM of a, b, d and e in turn | Before the last two fixes | None failed; the slowest requests took 2.6, 0.6, 0.5 and 0.8 s |
| SIGTERM of c, while b was still taking its shards back | The same run | Requests failed for 12 s; 83,000 in the whole run |
| SIGTERM of a | c9b831b | None failed; up to 1.2 s at the stop, and 1.5 s at the start |

A planned stop still hands over everything at once, by reporting the node unhealthy. Shedding first should be smoother. Packet loss on a whole site's uplink also makes its nodes shed, and their clients then cross that same link.
