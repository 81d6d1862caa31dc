# rollback_jumps_positions_backwards

## How it showed

An independent model testing the position jumps rebooted a cluster twice after a cold copy, and then restored the copy. The next position was 1.4 × 10^12 below the last one. Every snapshot read
of a running Java client then failed with `INVALID_REQUEST`.

## Cause

A jump added 10^12 and the time modulo 10^12 µs to the rolled-back offset. That never passes two lost jumps, and not even one if the time has wrapped, which it does every 11.6 days.
The client only ever raised its remembered position.

## Fix

- If a read with a remembered position is invalid, the client makes a current read. A lower position there proves the loss, so the client takes that one and repeats the read (`Dispatcher.retryIfPositionIsLost`).
  It does not lower the position on any lower response, since responses can arrive out of order. A commit that completes during that one current read is not remembered.
- A jump for a reboot or a forced start adds the microseconds since the shard's last jump, or since the cluster's creation. The offset is then the time plus a constant, whichever jumps were lost.
  A cluster of 0.2.0 has no creation time, and counts from 2027.
- [The entry that applies a jump](jump_read_precedes_tail_commit.md) puts the group less than 10^6 above that offset, however long its log is (`ClientPositions.applyJump`). No group commits once per microsecond, so
  all positions of any history are less than a second ahead of that time, and a jump two seconds later passes them.

A jump is at least two seconds' worth. If the clock is over 10 s behind the last jump, or two branches of the map meet, it is at least 10^12.

## The first attempt

It added 10^12 and the time since the last jump, which passes one lost jump and not two. It concluded that no more is possible: a step must exceed the length of every log, and 2^53 leaves no room for
such a step every few seconds. The premise held only while one offset was added to logs of all lengths. That attempt had two more faults, both by arithmetic:

- Two jumps from one copy were only 10^6 apart for each second. A group that had lost more commits than that reached its lost positions again.
- About 7,000 jumps reached 2^53, above which JSON numbers are not exact. One site jumps at each reboot. Now only the time, recoveries and restores use that range, which lasts for two centuries or 350 recoveries.

## Cost

Positions after a reboot or a forced start jump by millions or more, not always by 10^12. A jump trusts a clock that is plausible. If that has measured far too little, the group still moves by half of the jump, at least 10^6.
So a position is reused only if the clock is wrong by almost exactly the time since the last jump, and one group has also lost over a million commits.

## What cannot be fixed

A rollback of all disks past a `node recover`, or past a restore from another cluster, can still give lower positions. The lost ones are refused as beyond the log.

After that rollback, the new offset is a function `f` of the copy and the time alone. Release 0.2.0 promises that each of those two commands jumps by 10^12, and they can follow each other within a minute. To pass them,
`f` must grow by 10^12 a minute, also in the history in which nothing was lost. It would reach 2^53 in five days. And one restore may name any `min_position` up to 2^53, which no `f` below that passes.

## Tests

`RoutingTest.snapshotReadsRecoverFromAPositionThatARollbackHasLost`, `JumpScenarioTest.positionsPassThoseOfSeveralLostJumps`, `ClientPositionsTest` and `MapEditorTest`, whose `jumpPassesALostRecovery` is expected to fail.
