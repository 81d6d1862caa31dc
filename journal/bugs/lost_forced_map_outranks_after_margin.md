# A lost forced map with two margins undid later node changes

**Found by** an independent model testing membership and recovery.

**How it showed.** The system shard's voters rebooted while another node was down. A node was then forced, and the voters were restored from copies while the only other node with the forced map was down.
The cluster confirmed its map and added a node. When that other node returned, its map replaced the confirmed one, and the added node became empty.

**Causes.** The map that was confirmed after the reboot was [17 minutes ahead of the time](lost_forced_map_replaces_confirmed_map.md). The forced map added that margin to this version again, so it outranked every map of the next 17 minutes.
The added node took a map that had never contained it for its removal, and so its data for redundant.

**Fix.**
- A forced map's version is the time plus one margin, and at least 4,096 above its predecessor (`Controller.computeForcedVersion`). The margin is added to the predecessor only if that is more than 22 minutes ahead of the clock, which is then wrong.
- That version can be below the one that the map was planned with, so `ProvisionalMaps.assignVersion` also renumbers the joins that the map starts.
- A node's data is never redundant under a map with a lower `last_member_id` than its own. It sets the data aside, and the reason names the other branch.

| Option, rejected by reasoning | Why not |
|---|---|
| Add the margin to the predecessor of the confirmed map too (the report's idea) | A copy from before the reboot has no margin, so the result stays 17 minutes short. With a later copy, both branches have two margins, and the time's low bits decide |
| Ignore a map that has never contained the node | Such nodes could go on serving shards that the other branch gives to other voters |

**Cost.** A forced map outranks a lost one only by the time between the two, also in the 17 minutes after a reboot. Before, it had a second margin then against a clock that is behind.

**Not covered.**
- Each jump or forced map adds 4 to 8 s to a version that is ahead. After several within seconds, a map that is confirmed in the next few seconds can still rank below them.
- A lost branch that was forced under a wrong clock.
- If both branches have added nodes, `last_member_id` does not tell them apart.

**Tests.** `LostMapScenarioTest.lostForcedMapAfterARebootDoesNotUndoAConfirmedChange`, with copies from before and after the reboot, and `RunsTest.dataIsRedundantOnlyUnderAMapThatKnowsEveryEarlierMemberId` failed before the fix.
`ControllerTest` and `ProvisionalMapsTest` cover the arithmetic. On six real processes, the added node was lost before the fix, and stayed a member after it.
