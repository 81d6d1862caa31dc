# map_behind_256_branches_counts_as_ancestor

**Found by** the author of [map branches](../map-branches.md), who listed it as a cost.

**How it showed.** A conflicting map counted as an ancestor once the other side had started 256 further branches, and was replaced with no report.

**Cause.** A map lists only its last 256 branches, and every lower version was assumed to precede them.

**Fix.** An unknown branch is no ancestor. The maps then conflict unless their layouts are equal.

**Rejected.** Listing every branch. The map is one value, and is sent to every node.

**Cost.** A node that has missed 256 branches is rebuilt, also if it is only behind. If the layout has changed, that needs `select-map`.

**Test.** `MapConflictsTest.conflictingMapStillConflictsWhenItsAncestorIsNoLongerRecorded`.
