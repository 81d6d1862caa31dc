# upgrade_misses_map_conflict

Fixed where the member ids show the conflict. Otherwise open.

**Found by** the model that fixed [upgrade_prefers_provisional_map](upgrade_prefers_provisional_map.md). A model that reviewed the known bugs proposed the fix.

**How it showed.** In a unit test, two confirmed maps of 0.5.0 from different branches had no conflict, so the higher version won, and the other side's new members gave up their data.

**Cause.** All maps of data format 6 are in branch 0, where the higher version counts as a descendant.

**Fix.** `last_member_id` never falls within a branch, so a lower version with a higher one proves a conflict. Frames carry only a branch id and a version, so the higher side would never ask for that map.
The node that sees the proof therefore moves its own map to a new branch. Both sides then report the conflict, and `select-map` ends it.

**Not compared.** Equal versions with different layouts. Nodes of one branch id and version exchange no map.

**A prototype for equal versions.** It had two parts: equal versions of branch 0 with different layout hashes contradict each other, and handshakes carry the hash. A node that receives another hash starts a branch.
In the simulator, one of six nodes was given another map with the cluster's version, and all nodes restarted.

| Restart | Unchanged | First part | Both parts |
|---|---|---|---|
| After a power loss, with that node on time or ten leases late | Missed | Conflict | Conflict |
| After a kill, with that node on time or ten leases late | Missed | Missed | Conflict |
| After a kill, and that node starts after one more map has committed | Not run | Not run | Missed |

It was not released. The hash would be needed before cluster version 3, in every ordinary upgrade, where a false conflict stops nodes. It has not run on real processes.
The gain is small: the controller of 0.5.0 takes the version of a provisional or forced map from the clock's milliseconds, so two branches end at one version only by coincidence, or after a snapshot of memory.

**Why the rest has no fix.** In one run a node has missed the maps that followed its own, which moved a shard twice. In the other, another branch has moved it once and used as many versions. 0.5.0 stores the same two maps for both, and in the first the higher one must win.

**Tests.** `MapConflictsTest.confirmedMapsOfFormat6ConflictIfTheHigherOneLacksAnAssignedMemberId`, and `confirmedMapsOfFormat6ConflictIfOnlyTheLowerOneHasMovedAShard` for the remainder. It has not run on real processes.

The code of the prototype is commit d4ebf65c.
