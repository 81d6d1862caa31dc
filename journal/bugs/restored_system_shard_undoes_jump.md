# restored_system_shard_undoes_jump

## How it showed

An independent model testing the position jumps restored the node with the shard map from a cold copy, while the site's other node kept its disk. The restored node jumped. When the other
node started, positions returned to those of the lost history, and a write with a lost base position committed. In a variant the jump stayed, but new messages were acknowledged and never applied.

## Cause

The jump is committed on top of the rolled-back map, so the map has two branches, and the higher version replaces the other. A node that had got its jump did not notice that a later map lacked it.

Message sequences had `recovery_count` above the log position. A rollback repeats that count, so receivers took the new messages for duplicates.

## Fix

- Each jump stores its time in `Shard.jump_seconds`. A group keeps the highest value that it has seen, and its sequences start at that value × 2^31, which is above those of 0.2.0.
  Two jumps are thus 2 × 10^9 lost commits apart for each second between them.
- A node that adopts a map with a lower offset or jump time for one of its shards requires a new jump, above the offset that was undone (`JumpRequester.checkNextMap`, and `StartupCheck`). That covers either branch winning,
  and a forced start or recovery from an old map. The need is stored with the map (`NodeRecord.undone_offset`), because this node's disk proof is valid, and a restart would not find it again.

These were rejected by reasoning.

| Option | Why not |
|---|---|
| A version from the time, so that the jump always wins | The lost branch is the better one: it has the members and moves that the intact nodes rely on |
| Ask every member for a newer map before the jump | A member that is down still forks the map, and waiting for it lets one node stop the cluster |
| Check only that the map still has this process's token | It misses a restart after the jump, and the jumps of other nodes on the lost branch |

**Cost:** one more jump when two branches meet. Each entry of a group that has jumped has 7 more bytes of state. Release 0.2.0 would ignore the time, and lose messages.

## What remains

The fork itself has [its own fix](restored_system_shard_forks_map.md).
Sequences rely on the controller's clock being later than at the lost jump.

## Tests

`MapForkScenarioTest` and `MapEditorTest.jumpPassesAnUndoneOffset`.
