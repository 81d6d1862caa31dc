# erasure_misses_old_disks

Fixed from cluster version 3, also for [a member that stops at its removal](erasure_misses_node_killed_at_removal.md).

**Found by** the author of [reused_address_hides_removed_node](reused_address_hides_removed_node.md).

**How it showed.** An empty node replaced a member under its name. `erase-deleted` succeeded, although the old disk may only have been unmounted.

**Cause.** Only a removal recorded an address.

**Fix.** From cluster version 3, `MapEditor.replaceLostMember` records the address of each member that it gives up, also for `recover` and `force-start`.

**Cost.** After each replaced disk, `erase-deleted` needs its address in `--wiped`, even if the node has only set its own data aside.

| Open case | Why |
|---|---|
| A disk that was replaced, whose address was reused, or whose node stopped at its removal, before version 3 | The map has no trace of it, and equals that of a cluster whose removed nodes deleted their data. No fix is possible |

**Tests.** `MapPlannerTest.mapRecordsTheDiskOfAMemberThatAnEmptyNodeReplaces`. `MapEditorTest.keepsARemovedAddressThatAnotherNodeTakes` stays as an expected failure.
