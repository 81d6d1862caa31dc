# A committed shard map could be lost with one further disk

**Found by** the simulator: seeds 21100196 and 22018576 ([audit.md](../audit.md)).

**How it showed.** Five sites. e has lost its disk, and d has been rebuilt. a commits the map that makes d a voter, and loses its disk before any frame has carried that map or the commit. b and c hold the entry as a tail, and are two of five voters, so they
cannot decide it. The cluster served nothing until `node recover`, although three sites had all the data.

**Cause.** Only sources voted in the [fallback](../map-fallback.md), and a site that has lost its disk has none. So d's complete copy counted only through the map that was lost.

## A rebuilt member votes in its own fallback

If its site has no source, a joining member with a complete copy is that site's acceptor. A shard's record is fixed within an epoch, so each site still has at most one acceptor, and any two majorities meet.
The site has cast no vote in the system group in this epoch, so the other members of the majority meet every commit. b, c and d thus find a's map in the logs, and decide it unchanged.

At first this was taken for the option that map-fallback.md rejects, in which the member starts to vote by itself. It differs: the member votes for no group, and a concurrent map that redirects the join is in the logs, and wins.

The hard part is a disk that returns to an earlier state. These three cases were found by reasoning.

| Case | Rule |
|---|---|
| The joining member returns to a state before its copy. It does not resync that shard, and no peer fences its earlier votes | It votes only in its own attempts, which end with its process. The sources' listings carry their fallback state, and a copy needs a majority of those |
| It returns to a state after its copy | It resyncs, which already fetched the fallback state |
| A source forgets its vote. With three sites, only the joining member has the other one | The start-up check already waited for joining members. Now [their answers](resync_waits_for_starting_joiner.md) carry their fallback state |

| Option | Why not |
|---|---|
| The controller adopts a map only once a majority knows it to be committed | The same disk can be lost just before that, and the survivors are in the same state |
| The joining member also votes if its site has a former voter | Two acceptors for one site, so two majorities need not meet |

## A member is removed one map later

In seed 22018576 one map both released a member's last shard and removed the member. The member then deleted its data, which the survivors needed if no other node had saved that map. Now a later map removes it.
A majority has saved the first by the time it votes for the second, and until then the member itself keeps the first and passes it on.

**Cost.** A decommission or replacement takes one more map. Stored formats are unchanged.

**Not covered.** If a site's former voter and enough other sources are lost during a move, the joining member does not take its place; that is the loss of a majority of the sites' disks.

**Tests.** `MapLossScenarioTest`, and `MapPlannerTest.leavingMemberIsRemovedOnlyAfterTheMapThatReleasesItsLastShard`. The two tests of the table's rules show that the promise arrives; none forks the map without them.
The generator again counts a site as repaired as soon as one node has saved that map, as it did before seed 21100196.
