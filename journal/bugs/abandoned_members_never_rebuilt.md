# Two abandoned members were never rebuilt

**Found by** an independent model testing the fix of [forced_node_never_serves](forced_node_never_serves.md), which caused it.

**How it showed.** Site a had three nodes. a1 was forced while b1 and a2 were down, so b1 was abandoned in a1's shards. b1 returned, c1 stopped, and a2 was forced, so c1 was abandoned in a2's shards.
After c1 returned, all nodes ran and all groups were writable, but those shards kept two voters of three. `status` said that b1 and c1 copied shards, although they copied none.

**Cause.** An abandoned member is removed only if each of its shards has a majority without it. a2's shards needed b1, and a1's needed c1.

**Fix.** The planner abandons no member that could not be rebuilt if all nodes ran (`MapPlanner.canRebuildInTurn`). The second forced node then waits, and its reason names both ways on.
The operator needs one of them in any case, since a1's shards have no majority without c1:

- c1 returns. a2 is rebuilt, and then b1. Nothing is lost.
- `kopra node recover c1` gives c1 up, and a2 serves.

A vacant join no longer counts as a copy.

| Option | Why not |
|---|---|
| Remove b1, since a2 has accepted every later entry | a2 may be a witness, so b1 may hold a group's only rows. a2's shards would also stop until the rebuild ends |
| b1 deletes a1's shards and copies them again | They may hold the only copy of commits that the forced start gave up, which must reach `set-aside/` |
| b1 first copies its disk to `set-aside/` | The copy needs a stopped node, which a2's shards cannot spare, or a consistent checkpoint of the WAL, the pages and RocksDB, which storage does not have |

**Cost.** In this case alone, the second forced node's shards stay unavailable until c1 returns or is declared lost, although two of their voters run.

**Not covered.** A cycle that 0.4.0 has already recorded [needs another node](stored_abandoned_cycle_never_rebuilt.md).

**Tests.** `MapPlannerTest.abandonsNoTwoMembersThatAreSourcesOfEachOthersShards`, and `ForcedStartScenarioTest.secondForcedStartLeavesNoAbandonedMembersThatWaitForEachOther` for both ways on.
The first was the test of the open bug, which required both members to be abandoned. Its assertions on the final map are unchanged.
