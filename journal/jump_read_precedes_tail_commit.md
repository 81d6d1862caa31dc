# A commit across a jump has a lower position than a read that lacks it

Open. Found by `kopra verify faults --sites 3 --duration 30 --seed 5`, in one run, as a violation of `SERIAL_ORDER`.

## How it showed

A commit with base position 1799429970975017 lost its majority. After a disk rollback and a reboot, its shard jumped. A read of at least that base position then
returned position 1800430001975017, without the commit. Half a second later, a resend of the commit succeeded at 1799429970975018.
The rows were right and nothing was lost, but positions did not order the read and the commit.

## Cause

A read adds the shard's current offset to the replica's commit position. A commit's position is computed when it is evaluated and stored in its record, so an entry that is
uncommitted during a jump [keeps its earlier position](k5_position_decreases_during_jump.md). A read of at least that position compares it under the earlier offset
(`ReadService.hasReachedPosition`), so by reasoning it still sees the commit. A client that compares two positions itself is misled.

## No fix was attempted

The stored position cannot change, because the commit may have been acknowledged before the jump. A group could keep its earlier offset until it has committed an entry
in the new epoch, but that changes every conversion of a position, and there was no time to test it. The history checker is right and is unchanged.

Test, expected to fail: `JumpScenarioTest.commitAcrossAJumpHasAHigherPositionThanAReadThatLacksIt`.
