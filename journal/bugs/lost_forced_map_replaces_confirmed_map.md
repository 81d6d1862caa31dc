# lost_forced_map_replaces_confirmed_map

**Found by** a model that read the version arithmetic, and shown in the simulator. It was not run on real processes.

**Symptom.** The voters of the system shard were restored from copies that predate a `force-start`, while the only other node with the forced map was down. The cluster confirmed its map and added a node.
When that other node returned, its map replaced the confirmed one, and the added node was no member.

**Cause.** A forced map's version is the time in milliseconds plus 2^20, about 17 minutes, so that it outranks lost maps even if its clock is behind. A [confirmed map](restored_system_shard_forks_map.md) had
only the time, so for those 17 minutes it ranked below the lost branch.

**Fix.** A map that is confirmed while a member does not answer gets the same margin (`Controller.raiseVersionIfUnanswered`). The two then have the order of their times.

**Rejected.**

| Option | Fault |
|---|---|
| No margin for forced maps | A forced start follows a reboot, when a host's clock is most likely to be wrong |
| The margin for every confirmed map | After each power loss, versions would be ahead of the time, and two branches would have no order |

**Cost.** A later forced map, at a node that never had this one, outranks it only by the time between the two.

**Not covered.** A map that was forced while the version was still ahead added the margin again. That was [fixed later](lost_forced_map_outranks_after_margin.md), as was [a lost map at a node that is no member](later_added_node_restores_lost_forced_map.md).

**Test.** `LostMapScenarioTest.lostForcedMapOfAMinorityDoesNotUndoAConfirmedChange`.
