# at_least_read_loses_bound_after_jump

## How it showed

An independent model testing the position jumps paused one site, rebooted the two others, and cut the first off before it had caught up. There, `requireAtLeast(p)` returned rows that lacked the commit at `p`.

## Cause and fix

Those of [jump_read_precedes_tail_commit](jump_read_precedes_tail_commit.md). The lagging replica reported its old log position under the new offset. The Java client remembered that higher number, and sent it in place of `p`.
A replica now reports the position that its entry has always had, so the client needs no change. That also covers a watch of positions, and a program that keeps its highest position itself.

## Test

`JumpScenarioTest.snapshotOfALaggingReplicaIsBelowACommitFromBeforeTheJump`. The original reproduction passes on real processes.
