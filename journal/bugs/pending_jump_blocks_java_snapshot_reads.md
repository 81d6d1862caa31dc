# pending_jump_blocks_java_snapshot_reads

## How it showed

An independent model testing the position jumps rebooted a shard's voters while the system shard had no majority. They served snapshot reads over gRPC, but a Java client's timed out.

## Cause

That client adds its last position, and `CallTable` held back every read of a minimum position until the jump.

## Fix

Such a read now reaches its replica, and waits only if that lacks the position. Snapshot reads also no longer wait for peers to confirm a jump, since
[a jump does not change their positions](jump_read_precedes_tail_commit.md). Exact reads still wait, because their position may be a lost one.

**Cost:** none.

## Test

`JumpScenarioTest.shardThatWaitsForAJumpServesOnlyTheMinimumPositionsThatItHas`. The original reproduction passes on real processes.
