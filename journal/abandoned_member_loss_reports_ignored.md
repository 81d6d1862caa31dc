# A loss that only an abandoned member reports is ignored

**Open.** Found by an independent model testing the fixes.

**How it shows.** Both nodes of site c are restored from old disks, whose later votes only b1 has seen. c1 is forced while b1 is down, so b1 is [abandoned](forced_node_never_serves.md) in c1's shards. b1 returns.
c2 then stays in `starting` with "It has no answer from [b1]". If c2 is decommissioned instead, c1 never completes the copy of its shards. b1 is not rebuilt in either case.

**Cause.** A member is abandoned per shard, but its reports are ignored per member. `StartupCheck.handleReport` drops b1's report, although b1 still votes in c2's shards.
`RollbackGuard.handleReport` neither acts on b1's report nor confirms it, so b1 admits no frame of c1.

**Suggested fix.** Ignore the report only on a node that shares no shard with the sender as a source. Let an abandoned member drop its record of the forced member when it adopts the map. The test below does not cover the decommission.

**Test.** `ForcedStartScenarioTest.restoredNodeIsRebuiltIfOnlyAnAbandonedMemberReportsItsLoss` is expected to fail.
