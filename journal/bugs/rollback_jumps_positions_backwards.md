# rollback_jumps_positions_backwards

Ended in 0.6.0, where [history ids](../history-ids.md) replace position jumps.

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

Positions after a reboot or a forced start jump by millions or more, not always by 10^12. A jump trusts a clock that is plausible, so [a wrong one can reuse positions](rollback_with_repeated_clock_reuses_positions.md).

## What cannot be fixed

A rollback of all disks past a `node recover`, a restore from another cluster, or the large jump for a wrong clock can still give lower positions. The lost ones are refused as beyond the log.

A start from a copy cannot be told from a reboot that has lost nothing: the disks and the time are the same, and nothing else survives. So both get the same offset `f(copy, time)`.

| To pass | `f` must be | Contradiction |
|---|---|---|
| One lost restore | Above its `min_position` | That may be any value up to 2^53. So every reboot would end above 2^53, where JSON numbers are not exact |
| One lost recovery | Over 10^12 above the copy's offset, since release 0.2.0 promises that jump | Every reboot would add 10^12, and about 7,000 would reach 2^53. That was the first attempt's fault |
| Any number of lost recoveries | Growing by 10^12 in the minute that one takes | A reboot after five days would end above 2^53 |

The first row holds for any design that keeps `min_position` and exact JSON numbers. The others rest on the promised size of a recovery's jump. Without that promise a recovery could jump to the time, as a reboot does.
It would then not pass [a restore that its survivors missed](recover_moves_position_backwards.md), and would rely on the clock when commits are certainly lost. That is worse.

A second review tried to evade the argument:

- Reboots go to a fixed level above the time, and so above a first recovery. Every rebooted cluster's backups are then at that level too, a recovery must go above it, and the contradiction returns.
- The disk proof keeps the highest offset. It is lost in a reboot, which the manual requires after a restore of the disk.

## The range of positions

A recovery adds 2 × 10^13, so about 350 recoveries of one shard pass 2^53. That needs as many losses of a majority, each confirmed by an operator. Positions are 64-bit integers in the protocol, on disk and in the clients,
so their order still holds, until about 460,000 recoveries. Only a JSON parser with floating-point numbers rounds them, and a restore from that cluster into another starts at the time.
A smaller step for later recoveries was rejected: it would no longer pass a restore of the cluster that the survivors missed. `MapEditorTest.recoveriesKeepRaisingTheOffsetAboveTheExactRange` checks the order of the offsets.

## Tests

`RoutingTest.snapshotReadsRecoverFromAPositionThatARollbackHasLost`, `JumpScenarioTest.positionsPassThoseOfSeveralLostJumps`, `ClientPositionsTest` and `MapEditorTest`, whose `jumpPassesALostRecovery` is expected to fail.
