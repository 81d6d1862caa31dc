# select_map_keeps_discarded_commits

**Found by** an independent model testing [map branches](../map-branches.md) before their release.

**Symptom.** With five sites, e1 is down while a2 replaces a1, and a group gets 2 commits. Three sites lose their disks, and `node recover` runs from e1 while a2 is down.
The group gets 5 other commits. After `node select-map` for a2 and a second recovery, every site had the 2 selected commits and the last 3 discarded ones.
No serial order gives that state, and `status` was healthy. It showed in 2 of 2 runs on real processes, and not without commits in the discarded branch.

**Cause.** e1 is a member of both branches, so it kept its logs. a2 took their longer end for the continuation of its own.
The earlier test's survivor was no member of the selected map.

**Fix.** A node that changes branches sets its data aside if its old branch could commit in one of its shards without the selected map's sources: it lacks a majority of them, or it
lacks one that the selected branch has added and has another reset token, as after `force-start`.

| Option | Why not |
|---|---|
| Set aside every node of the discarded side | After a plain drain in that branch, they hold the only copies of a history that never forked |
| Any missing source with another reset token (built) | `MapConflictScenarioTest` failed, and was right: the forced side had the only copies, since the operator starts the skipped node empty |
| Delete only the forked shards | The node would vote without its earlier votes, and the discarded commits could not be read again |

**Tests.** `DiscardedBranchScenarioTest`, in which the node kept running without the fix, and `MapConflictsTest.shardIsForkedAfterAForcedStartButNotAfterARebuild`.
