# k4_force_start_reuses_positions

## How it showed

An independent model testing the known bugs forced a node to start on an old disk while the only other holder of three commits was down. The next commits got the same positions, a stale
write committed, and a watch skipped changes.

## Cause

`StartupCheck.forceStart` only stopped the wait for silent peers. It changed no map.

## Fix

A forced start without a disk proof requires a jump, by [the mechanism for a rolled-back majority](k4_all_disks_rolled_back_reuses_positions.md). The resync alone would notice most cases. But
with five sites a forced node may find a verified majority, and has still skipped the fence for its lost votes; and one site has no resync. A node with an intact proof has lost nothing, and does not jump.

The incremental backup had the same mistake: it takes an equal log position for an unchanged group unless the shard's `recovery_count` has changed. The jump raises that count. If the
map was rolled back as well, it lacks the run id of the lost history's backup, which therefore cannot be a base.

**Cost:** a forced start on a current disk also jumps, because the node cannot know. Its shards wait until the system shard has a majority.

## Tests

`JumpScenarioTest.positionsAreNotReusedAfterAForcedStartOnAnOldDisk`. The original reproduction passes on real processes.
