# A loss that only an abandoned member reported was ignored

**Found by** an independent model testing the fix of [forced_node_never_serves](forced_node_never_serves.md), which caused it.

**How it showed.** Both nodes of site c were restored from old disks, whose later votes only b1 had seen. c1 was forced while b1 was down, so b1 was abandoned in c1's shards. b1 returned.
c2 then stayed `starting` with "It has no answer from [b1]". If c2 was decommissioned instead, c1 never completed the copy of its shards. b1 was not rebuilt in either case.

**Cause.** A member is abandoned per shard, but its reports were ignored per member. c2 dropped b1's report, although b1 still voted in c2's shards. c1 neither acted on b1's report nor confirmed it, so b1 admitted no frame of c1.

## Fix

| Side | Rule | Reason |
|---|---|---|
| The abandoned member | With each map, and at each start, it discards its record of every member with which it kept no voting shard (`ShardRecords.listUnrelatedMemberIds`) | Such a record protects no commit. Its cursors point into a WAL that the forced node has lost, so they go too, as does the incarnation of that node's clock |
| | It then admits that member only after a new challenge | A delayed frame of the lost run would restore the record |
| Any other node | It acts on an abandoned member's report if that is a source of one of its shards, and has the current map (`isLossReportIgnored`) | The member has then discarded whatever the operator gave up |
| | It answers no lease request of an abandoned member under an older map | The old cursors would trim change lists that the member has not read |

| Option | Why not |
|---|---|
| Only the receiver's rule (the report's first suggestion) | Once c1 joined a shard of b1, it would believe the old record and set its data aside, which leaves its own shards no majority |
| Discard only in the map that abandons the member | A member that is down may go straight to a map in which c1 already votes beside it. Comparing its previous map with the new one covers that |
| Name the forced nodes in the map | Stored maps of 0.4.0 lack the names, and a second rollback of a node that shares no shard would be stuck as before |

**Cost.** With each new map, an abandoned member ignores the peers with which it shares no vote for one round trip, and reads their change lists from the start. No format or message changes.

**Other places.** Reports of removed members are still ignored, since they vote nowhere. A forced process still ignores the members that it has skipped.

**Tests.** `ForcedStartScenarioTest`: `restoredNodeIsRebuiltIfOnlyAnAbandonedMemberReportsItsLoss`, and `forcedNodeCopiesShardsFromTheMemberThatItHasAbandoned`, with and without lost incarnations and a restart of b1.
The challenge and the ignored lease request are by reasoning, and have no test of their own.
