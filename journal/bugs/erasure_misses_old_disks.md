# erasure_misses_old_disks

Fixed for a replaced disk. Two cases stay open.

**Found by** the author of [reused_address_hides_removed_node](reused_address_hides_removed_node.md).

**How it showed.** An empty node replaced a member under its name. `erase-deleted` succeeded, although the old disk may only have been unmounted.

**Cause.** Only a removal recorded an address.

**Fix.** From cluster version 3, `MapEditor.replaceLostMember` records the address of each member that it gives up, also for `recover` and `force-start`.

**Cost.** After each replaced disk, `erase-deleted` needs its address in `--wiped`, even if the node has only set its own data aside.

| Open case | Why |
|---|---|
| A disk that was replaced, or whose address was reused, before version 3 | The map has no trace of it, and equals that of a cluster whose removed nodes deleted their data. No fix is possible |
| A running member that, after its removal, sets its data aside because it has missed maps, or stops before the deletion | The map is committed before the node acts. Not attempted; the node would have to confirm its deletion in a later map |

**Tests.** `MapPlannerTest.mapRecordsTheDiskOfAMemberThatAnEmptyNodeReplaces`. `MapEditorTest.keepsARemovedAddressThatAnotherNodeTakes` stays as an expected failure.
