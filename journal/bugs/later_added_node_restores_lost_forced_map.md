# A node that a lost branch had added restored its forced map

**Found by** an independent model testing membership and recovery.

**How it showed.** All disks were copied, a node was added, and another was forced. Within 17 minutes, the original nodes were restored from the copies, confirmed their map and acknowledged commits.
When the added node restarted, they adopted its map, and two set their data aside. After `node recover`, groups returned the values of the lost branch.

**Cause.** A forced map's version is 17 minutes ahead of the time. A confirmed map got [that margin](lost_forced_map_replaces_confirmed_map.md) only if one of its members did not answer, and the added node was not its member.

**Fix.** A [provisional map](restored_system_shard_forks_map.md) gets the margin (`Controller.planMap`). The map that confirms it inherits the margin, whether the controller, a fallback or `node recover` commits it.
All versions that come from the time now have one margin, so two branches have the order of their times.

| Option, rejected by reasoning | Why not |
|---|---|
| Add the margin at the confirmation (the report's idea) | For 17 minutes after any power loss, a provisional map would rank below a lost confirmed one. That one would then replace it without new epochs |
| Ignore maps from a node that is no member | A node that was down while its peers were replaced must learn the map from such nodes |

**Cost.** The margin no longer protects a forced map against a lost one that was confirmed after a power loss. That matters if the forced node has lost that map's predecessor too, and its clock is behind the time of the power loss.
A forced node whose clock is more than 4 minutes behind the last provisional map's time adds a second margin; the threshold was 22 minutes.

**Not covered.** The cases that [the previous fix](lost_forced_map_outranks_after_margin.md) lists.

**Test.** `LostMapScenarioTest.nodeAddedByALostBranchDoesNotRestoreItsForcedMap` failed before the fix.
On four real processes, all current reads failed before the fix, and returned the acknowledged values after it.
