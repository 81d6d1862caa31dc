# Client positions

[History ids](history-ids.md) have replaced this design.

## Problem

A position was the index of an entry in its group's log, and two events restart that index below values that clients hold.

- **A lost majority.** Read position 6, lose two of three disks, run `node recover`, commit five times. A write with
  `base_position=6` committed over five writes that it had never read, and a running watch skipped all five.
- **A restore into a new cluster.** Every group starts at 1. Only callers that sent `cluster_id` were protected.

A watch from beyond the end of the log had a third form of the fault: the node took itself to be lagging, waited, and delivered
nothing until the log had passed the position.

## Options

These were compared by reasoning.

| Option | Result |
|---|---|
| A generation field beside each position | A caller that omits it is unprotected, which is the existing fault of `cluster_id` |
| A gap in the log itself | Every role assumes contiguous positions: the tail's index, retention, marks, skips and copies. A group of which no survivor has a record gets no gap |
| An offset in the group's state, raised by its first entry after a recovery | Until that entry, a group that lost its rows answers at its old position with other rows. That entry would also not be at its base position plus one |
| Every cluster starts at its creation time in microseconds | The simplest correct option, with no step in a restore. But the first commit of every group would have 16 digits, and programs that expect position 1 after base position 0 would break in every cluster |
| An offset in the shard map, added where requests enter and responses leave (chosen) | All groups of a shard change at once, with no work for each, including groups that are lost without trace. Consensus does not see it |

## What was built

`client position = log position + ShardMap.position_offset + Shard.recovery_count × 10^12 + GroupState.position_offset`

- The step is decimal so that a person can still read the log position, and small enough that JSON numbers stay exact.
- `restore --all` into another cluster raises the map's offset. The first design raised only each restored group's. That misses a
  group that was created after the backup: its users hold positions, and the restore never touches it.
- `restore --group` into another cluster raises only that group's offset, because it needs no admin certificate and must not end
  other users' watches. It costs 9 bytes in each later entry of that group.
- The new offset is the time in microseconds, or 10^12 above the backup's highest position if that is more. The backup's position alone
  gives the same offset to two clusters that restore one backup in turn.
- Position 0 stays 0, since it names the empty group under any offset. So the first commit of a new group in a recovered shard is at
  10^12 + 1, the one exception to "base position plus one".
- The watch history is keyed by client position, so a jump is a gap like any other.
- A watch above its replica's position first makes the replica current, like a read. If it is still above, it is refused.

## Faults of the first version

All four treat positions from the two sides of a jump as comparable. The simulator's fault `POSITION_JUMP` found the third, in 3 of 1,700 seeds after
1,200 others had passed. The rest were found by reading.

- `AT_LEAST` compared numbers. After a jump, a replica at log position 5 is numerically above the old position 10, and would have
  answered without the caller's own surviving writes. A position from before the jump now gets a current read.
- A stale resend was refused without an entry, because "no other copy can commit either". A leader that has not yet seen the new map
  could commit that copy. Such a refusal now commits an empty entry, whose frames carry the map to a majority.
- A refusal that waits for a turn was released once its client position was at or below the commit position. After a jump that is true of an
  uncommitted entry. The waiter now keeps its log position.
- So does the record of a deletion. A replica that applied the deletion after a jump served the watch history before it.

## Not covered

A new cluster into which nothing is restored starts at position 1, and so do the other groups of a cluster that restores only one.
`RequestBatch.cluster_id` covers those.

## Later changes

Reuse after [a new cluster](bugs/k4_new_cluster_reuses_positions.md), [a rollback of a majority](bugs/k4_all_disks_rolled_back_reuses_positions.md) and
[a forced start](bugs/k4_force_start_reuses_positions.md) was then shown on real processes. Every cluster now starts at its creation time, and the sum above has a
further term, `Shard.position_offset`. Nodes also [order a jump](bugs/k5_position_decreases_during_jump.md) with their leases.

The chosen option gave one entry two positions, which [broke their order](bugs/jump_read_precedes_tail_commit.md). The map now only announces a jump, and each group applies it with an entry.
