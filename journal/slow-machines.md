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

## Hedging

A leader sent an entry to the witnesses when a full site's vote was 50 ms late, and took that whole site as late. It now keeps TCP's estimate for each peer. The margin is 50 ms or the estimate
of the fastest follower, if that is more. In the simulator, with 40 ms added to every frame, the witnesses got entries before and get none now. This was not timed by itself.
A margin under 50 ms was not tried, since each hedge adds two followers' work for a second.
