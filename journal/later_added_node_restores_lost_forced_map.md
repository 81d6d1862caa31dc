# A node that a lost branch had added restored its forced map (open)

**Found by** an independent model testing membership and recovery.

**How it showed.** All disks were copied, a node was added, and another was forced. Within 17 minutes, the original nodes were restored from the copies, confirmed their map and acknowledged commits.
When the added node restarted, they adopted its map, and two set their data aside. After `node recover`, groups returned the values of the lost branch.

**Cause.** A forced map's version is 17 minutes ahead of the time. A confirmed map got [that margin](lost_forced_map_replaces_confirmed_map.md) only if one of its members did not answer, and the added node was not its member.

**Test.** `LostMapScenarioTest.nodeAddedByALostBranchDoesNotRestoreItsForcedMap` is expected to fail.
