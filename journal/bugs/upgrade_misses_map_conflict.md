# upgrade_misses_map_conflict

Fixed where the member ids show the conflict. Otherwise open.

**Found by** the model that fixed [upgrade_prefers_provisional_map](upgrade_prefers_provisional_map.md). A model that reviewed the known bugs proposed the fix.

**How it showed.** In a unit test, two confirmed maps of 0.5.0 from different branches had no conflict, so the higher version won, and the other side's new members gave up their data.

**Cause.** All maps of data format 6 are in branch 0, where the higher version counts as a descendant.

**Fix.** `last_member_id` never falls within a branch, so a lower version with a higher one proves a conflict. Frames carry only a branch id and a version, so the higher side would never ask for that map.
The node that sees the proof therefore moves its own map to a new branch. Both sides then report the conflict, and `select-map` ends it.

**Not compared.** Equal versions with different layouts. Nodes of one branch id and version exchange no map, and the layout that is recorded for a migrated provisional map is not that of its base.

**Why the rest has no fix.** In one run a node has missed the maps that followed its own, which moved a shard twice. In the other, another branch has moved it once and used as many versions. 0.5.0 stores the same two maps for both, and in the first the higher one must win.

**Tests.** `MapConflictsTest.confirmedMapsOfFormat6ConflictIfTheHigherOneLacksAnAssignedMemberId`, and `confirmedMapsOfFormat6ConflictIfOnlyTheLowerOneHasMovedAShard` for the remainder. It has not run on real processes.
