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
- A jump adds 10^12 and the time since the shard's last jump, or since the cluster's creation. So it always passes one lost jump, such as the boot after a cold snapshot, and one more for each 11.6 days.
  The first jump of a cluster that 0.2.0 created, or whose offset is ahead of the time, has no such start and uses the modulo.

**Cost:** a year uses 3 × 10^13 of the 7 × 10^15 exact positions, and a jump 10^12 instead of 1.5 × 10^12.

## What remains, and why

After two lost jumps, a lost recovery or a lost restore, the new positions can be lower than the lost ones. They are still different, and the lost ones are refused. A new cluster can likewise start below one that has jumped.

After all disks are restored, only the clock tells of the lost history. To pass any number of lost jumps, the offset must grow with the time by one step for each shortest interval between jumps, some seconds.
Below 2^53 it can grow by 7 × 10^6 a second for 30 years. But a step must exceed the length of every log, or a position from before the jump names another state after it, and logs reach 10^9 and more.
A jump to the time alone was rejected for that reason.

## Tests

`RoutingTest.snapshotReadsRecoverFromAPositionThatARollbackHasLost`, `MapEditorTest.jumpPassesOneLostJumpAfterAnyTime`, and `jumpPassesTwoLostJumps`, which is expected to fail.
