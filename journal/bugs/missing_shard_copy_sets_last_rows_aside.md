# missing_shard_copy_sets_last_rows_aside

**Found by** simulator seed 121000319, with a loss on b39075d1. It was not run on real processes.

**How it showed.** A forced start gave up two of a group's three full sites. The third was then restored from a copy that preceded the move of another shard to its node. It set its whole disk aside, and `recover` emptied the group, although that disk had its rows.
In the script, one full site is restored from such a copy and the other is wiped. Without the move, the restored node keeps its data, and the group keeps its rows.

**Cause.** It rests on the traces and the code, and is not confirmed by a patch. `Runs.findLossInMap` treats a map that shows a copy which the disk lacks as a loss, and the node then discards the disk for all its shards.
After a peer's proof of a rollback, it first waits for an intact majority of each shard, and can be forced. After this one it counts as empty in a recovery.

**State.** Open, with no attempt. The node could keep its data as after a peer's proof, and join the moved shard again. The rows remain in `set-aside/`.

**Tests.** `RestoredMoveScenarioTest.restoredDiskKeepsTheLastRowsOfItsOtherShard`, which is expected to fail, and `restoredDiskKeepsTheLastRowsIfNoShardHasMoved`.
The script asserts the rows itself. Its `recover` precedes the end of the discard and names the node, so the checks permit that loss.
