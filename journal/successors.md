# One rule for successors

## Problem

0.5.0 had four places that computed "the nearest site": `Takeovers`, `ShardShedding`, `PlacementPolicy` and `LeaderChoice`. The client had a fifth, from each connection's first probe.

- A group named one successor. With that site down too, nobody took a term.
- A successor never shed, so one node took all of a failed site's load while the third full site had room.
- A slow node shed everything at once, which could overload its receiver.
- Nodes kept the lowest round trip ever seen, so a slow link stayed in use.

## Design

`Successors.chooseServingSite` is a function of heartbeats and load reports, which every node evaluates for each run of shards and each home. A node starts a
[term](takeover.md) where the result is itself. `LeaderChoice` follows the terms, `PlacementPolicy` takes its default full sites from the same class, and clients get the terms as a table.

| Part | Rule | Reason |
|---|---|---|
| Placement | All full sites but the home are successors | Load may choose among them, and only the committed placement permits a local read |
| Shedding | A node reports ranges of shards, and not a receiver | Each home's term then goes to one of that home's full sites |
| Block | A thirty-second of the node's shards, consecutive, with the same voters | The term table, the reports and the clients' table are range-encoded. Nothing is stored in the shard map |
| What a block moves | Every term that the node holds there, and all of its site's clients | A client knows a group's shard, and not its home. Forwarding a read costs more than serving it, so moving only the failed home's groups would relieve nobody |
| Pace | One block a tick, while the receiver's CPU use plus an estimate for the unreported blocks is under 85% | Reports lag by about seven ticks |
| Return of the nearer successor | It takes the term if its own reported distance is below the holder's own | Two nodes can have different last heartbeats of a dead home. Their reports to each other agree |
| Substitution | Both live successors substitute for a failed site | A group with other full sites than the default keeps its local reads, and a handover waits for no new substitution. The price is that a second failure delays those groups by a lease |
| Distance and delay | Placement and successors use the lowest round trip ever. Relays, witnesses, hedges and forwarding to a full site use the lowest of the last 15 | A placement outlasts a slow link |

The clients' table is sent when it changes, and no longer with every batch. A client whose own node is out of service takes it from any other voter.

## Options

| Option | Verdict |
|---|---|
| Store each block's successor in the shard map | A handover would be a commit in the system shard, and a new map for every node, just when nodes are failing or overloaded |
| Alternate blocks between the two successors from the start | Half of the failed site's users would be 30 ms from their groups at any load. The budget names the nearest site |
| Blocks as `shard mod 64` | 64 ranges for each block |
| The holder offers a block to a named site | Needs the rule for failures anyway, and two nodes that disagree pass the block back and forth |
| Treat a constant delay on all of a node's links as slowness | If it is the site's uplink, redirected clients cross it too, and their reads were local before. It counts only against another node of the same site |

## What went wrong

- **Every node shed to every other.** Five nodes, the proxy and the generator shared four cores, with c1 on a third of one. The leaders refused a few writes because of that voter,
  which counted as their own overload. That made them shed, and also made them unfit as c1's receivers: 48,803 of 936,000 transactions failed. A refusal now counts only with a full event loop or a slow sync.
- **A throttled node shed and took back the same blocks every 6 to 9 s.** Blocks return early when the load has fallen by a quarter. I compared with the rate at the last block,
  which still included that block and the backlog. The reference is now the rate 2 s later.
- **Wrong guess: the receiver overshot because of the pace.** In the queueing model it reached 1.05 of its capacity under three different pace rules. The model's steps were longer than the CPU time that it
  reported for them. The estimate for unreported blocks dates from that search; the corrected model also overloads the receiver without it.
- **A successor that restarts while the home is down has no distance to it.** The others, which have the home's last heartbeat, would wait for it. It now takes a failed holder's term, and a nearer site takes it over.

## Faults and faulty variants

The simulator has three new faults: overloads that move from node to node, load reports and distances that are random for each receiver, and changes of a replica limit.
In seeds 1 to 300, nodes began to shed 109 times and started 36,206 terms, with no violation. Each variant changed one line of the real code.

| Variant | Seeds of 1 to 300 that fail | Scripted test that fails |
|---|---|---|
| Any full site may read, whether or not the placement names it | 158, 173, 193, 266 | `termHolderThatThePlacementDoesNotNameNeedsAnElection` |
| The leader waits for one substitute only | 62, from 1, 3, 5 | `homeWaitsForEachSubstitute` |
| A vote names one substitute only | 28, from 1, 24, 43 | The same |
| Followers list to one successor only | 132, 236 | `secondSuccessorFindsACommitThatItMissed` |
| A substitute does not wait for its backlog | None | The same |
| A site leads on the grants of its previous term | 44, 266 | `successorPreparesUntilAMajorityHasItsTerm` |
| A successor takes the term whenever it finds itself nearest | Not run, like the rest: they affect only speed | `successorsThatDisagreeOnTheNearestSiteStopTakingTerms` |
| No estimate for unreported blocks | | `receiverIsNotOverloadedWhenBothSuccessorsTogetherLackCapacity` |
| The backoff does not grow; scattered shards instead of a block | | `overloadedSuccessorPassesBlocksToTheNextFullSiteUntilTheHomeReturns` |
| The stream reads from any peer | | `returningSiteStreamsFromAPeerThatNoLeaderHasSkipped` |
| A witness is skipped however many entries it lacks | | `entriesGoToOneWitnessWhileAFullSiteIsDownAndLacksFew` |

## Measured

Single runs on four shared cores, at 500 to 1,000 transactions a second. Every answer was right, and none failed.

| Case | Before | After |
|---|---|---|
| d and e killed: reads that ask a majority; elections a second | 28%; 35 | 0; 0 |
| b1 killed while a-b is slow for 4 s: median latency of b's clients | 79 ms | 31 ms |
| Each WAL write of a1 takes 500 ms | Not run | b served its groups within 3 s. The WAL counted as stalled, so no shedding was needed |

[one-witness.md](one-witness.md#the-first-version-made-an-outage-worse) has the cut of a site at 200,000 a second.

## What it costs

A failed full site is now a successor in all of its groups, so every voter lists each of its first five missed entries to it. Before, only the leader listed such a group, and only once.
A cut of c left 250,000 backlog changes for 60,000 lagging groups, against 65,000 for 53,000. The site reads them after its standby has ended.

I found no safe way around it. A second successor takes over when both other full sites are down, so only the witness can tell it of a commit. One listing for each group is not enough either: the
successor may get that entry elsewhere, clear its mark, and miss the next. Dropping the failed site at a group's first write would make that write a placement change, which is in no batch.

A group from 0.5.0 pays one placement change at its next write.
