# The map that its own shard cannot commit

A site has no voter while its member joins. With three sites, `node replace` leaves the system shard two voters, and if one of them loses its disk, nobody can commit the
map that ends the join. All data is there: the former voter and the remaining one are a majority of sources. On d36893c, with one shard, the cluster
was still stuck after 120 polls of `node list`. The simulator had an operator who ran `node recover` for it.

| Option | Why not, or why |
|---|---|
| The former voter goes on voting for the system group | Voters for one group, in every message's path |
| The joining member starts to vote by itself after its copy | A concurrent map may redirect the join, and its successor would copy from a former voter that no longer has the site's votes |
| The remaining voter forces a map when an empty node asks for admission | The disk may only be unmounted. With five sites, each repair of the scheme left another schedule that forked the map |
| One Paxos instance among the sources (chosen) | A majority of sources meets every majority of voters. Needs no evidence of a loss, so it also covers a voter that is only down |

A source's promise ends its votes in the shard's epoch, and carries the last map in its log. The proposer builds on the newest of
those, since it may be committed. If that map already ends the epoch, it is proposed unchanged, because the next epoch's voters may have gone on from it.
A source that has promised proposes too, so a failed proposer leaves no shard stopped. A source's promise is a vote like any other, so a
[resync](start-up.md) fetches it. That clause and the choice among logged maps were checked by reasoning and random seeds only.
A later test rolls a source back between its accept and the map's publication, while the other voter tries to commit a different map (`MapLossScenarioTest.voteForAFallbackMapSurvivesARollbackBeforeItsPublication`).
The map does not fork. If the vote has arrived, the source cannot start without the proposer's answer, which brings the map. If it is delayed, the source fetches the proposer's state; that case fails once fetching and the cancellation of the attempt are switched off.
A site that has lost its disk has no source, and [its rebuilt member votes instead](bugs/k10_committed_map_lost_with_one_disk.md).

It replaces the snapshot read with which a voter looked for a lost activation. The simulator has no operator any more, and has a fault that fails voters while
the system shard moves. The same script on real processes now ends fully replicated after one fallback, and `bench mail` verifies.

# A node without the cluster's procedures

A node that was added without `procedure_jars` led a third of the groups, and refused their calls for good.

| The cluster's procedures are | Why not, or why |
|---|---|
| Those of any node | The first node of a rolling installation would lead every group |
| A list in the map | One more command, and a way to remove a name |
| Those that a majority of a shard's voters have (chosen) | Heartbeats carry the names, and each node reaches the same result. Installation and removal need no step |

Bare nodes in most sites would become that majority, so the controller starts no planned move that leaves a procedure to a minority. If only a bare node can lead a group,
it answers such a call with `UNAVAILABLE`. `status` names every difference, but stays "fully replicated", which a rolling change waits for between nodes.

## Two blocked joins in 100,000 seeds

In both, a majority of the sites had their data. Each passes with its fix and the same faults; neither has a scripted test.

| Seed at 3117b3f | Cause | Fix |
|---|---|---|
| 9048735 | A former voter rejoined its shard after a cancelled move, another disk was lost, and it did not count itself as a source | It lists its own replicas, except in a resync or a recovery |
| 9065442 | A committed map was saved only by a node that then lost its disk | A source publishes the committed map in its log |
