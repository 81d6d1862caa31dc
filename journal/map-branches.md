# Branches of the shard map

## The problem

[Provisional maps](bugs/restored_system_shard_forks_map.md) left two ways to confirm two branches of the map: a controller's wrong clock, and a `force-start` or `recover` while the nodes with a later map are down.
The higher version then replaced the other, and intact nodes gave up their data. `MapConflictScenarioTest` showed both: "a3 reports a loss although its disk is intact".

## The design

A map starts a **branch** when its parent may have a lost successor: it is provisional or forced. The branch's id is a hash of that map, which includes the ids and last versions of the earlier branches.
Each frame names its sender's branch, and a node handles only handshakes unless its own map descends from the sender's.

| Two maps | Result |
|---|---|
| One descends from the other | The descendant |
| One has only provisional changes since their common ancestor | The other |
| They have the same layout: members, voters, joins and restores | The higher version |
| Any other pair | A **conflict**. Each node keeps its map and its data, and `status` names the other side |

A branch is **active** at a node that its controller has probed within 16 lease durations. That takes a majority of the system shard, so it says which branch is the present one without a clock.
An inactive node joins an active branch if its own has moved none of its shards, or if an operator has given the node up there. The latter holds for an active node too,
or a majority that was only cut off during its recovery would go on serving. The rest need `kopra node select-map`.

A node that changes branches asks for a new [generation](shard-generations.md). It also forgets the member ids that only its old branch has assigned, since the other may give them to different nodes.

| Option | Why not |
|---|---|
| A hash of the previous map in each map (reasoning) | A node that has missed one version cannot check it. A backup alone commits many |
| A branch with no change of layout always loses (built) | A unit test of provisional maps failed, and was right. A running cluster with no change of members would lose to one stale node whose branch had evicted its voters |
| The map of a node that has left a branch records both as ancestors (reasoning) | The nodes that must not leave would take it for a descendant |
| Every conflict needs an operator (reasoning) | A peer that `force-start` has given up could no longer rebuild itself |

**A bug of the first version.** 2 of 400 seeds with rollbacks did not converge. A node that only the lost branch had added now waited instead of setting its data aside, and repeated its start-up queries.
The running branch had given its member id to another node, which its peers then challenged without end. Handshakes under such an id are now ignored.

**Cost.** 9 bytes in each frame after the first branch, and about 30 bytes in the map for each of the last 256 branches. A node that has missed more than that counts as an ancestor, as every node did before.

**Two majorities of one shard.** If replaced nodes run with their old disks, each side of a conflict can have a majority. Two rules end that as soon as the sides can reach each other.

| Rule | Test |
|---|---|
| A node that receives a conflicting, active map blocks each shard in which that map has a majority without this side's live voters (`BranchFence`). It also notifies the other side's members, so that two active sides both stop | `onlyOneSideOfAConflictCommitsOnceTheSidesHaveMet` |
| The controller notifies the removed addresses twice a second, once they are as many as a majority. Before, only a node without a majority did | `replacedNodesThatFormAMajorityLearnOfTheirRemoval` |

While the sides cannot reach each other, no rule exists. Take two runs. In the first, the old voters O lose power, and restart while all other nodes are unreachable. In the second, O's disks are copied at that moment, N replaces O,
and O later restarts from the copies while N is unreachable. O has the same disks and receives the same messages in both. It must serve in the first run, since it is a majority with all its data, so it serves in the second.
N cannot tell the second run from one in which O stays down, where it must serve too. A lease from the system shard only moves the argument to that shard's voters, and would stop every shard with them.
Wall clocks do not help, because an outage may last for any time. Only the operator can exclude the second run, by erasing the disks of replaced nodes.

**Tests.** `MapConflictScenarioTest`, and `MapConflictsTest`, which checks that the choice is symmetric and that gossip converges.

| Faulty variant | Failing cases |
|---|---|
| A node always leaves its branch for an active one | 5 |
| A node leaves its branch for an inactive one | 1 |
| Handshakes under a conflicting member id count | 1 |
| A running node believes another branch's report of a loss on its disk | 1, in `BranchReportScenarioTest` |
