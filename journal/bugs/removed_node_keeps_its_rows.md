# A removed node kept its rows

Found by an independent model testing node operations. After `node replace --wait`, the old node's `set-aside/` had the values of all 200 groups.

## Cause

The node treated its removal like a damaged disk, and set its data aside. One map both released its last shards and removed it.

## Fix

`Runs.isDataRedundant` decides, at a running or a starting node, whether the removed member's data is still needed. If not, the node deletes `data/`, but
[not an earlier `set-aside/`](removal_deletes_earlier_set_aside.md). It renames `data/` first, so a crash leaves no partial store, and the next start finishes the deletion.

The data is still set aside in three cases, in which it may be the only copy of a commit:

- A shard's rebuild at this site has not ended.
- A shard has recovered from a lost majority since the node's map, or [released the node during a recovery](recover_during_move_empties_group.md).
- Another member has the node's address, so this disk may only have been unmounted.

Removing the member one map later was rejected. The node would drop its shards, but their values would stay in the WAL and in page files.

A `set-aside/` of 0.2.0 is not deleted. Its `REASON` is the same after a planned removal and after the recovery of a lost majority.

Tests: `NodeServerTest.deletesTheDataOfAReplacedNode`, `RunsTest.dataOfARemovedMemberIsRedundantOnlyAfterAWholeCopy`, `DataDirectoryTest`.
