# Deletes on disks with no free space make current reads fail

Found by an independent model testing position jumps on full file systems. Release 0.2.0 has it too.

## How it showed

Another program took all free space on every node. After about 2 MB of deletes in one group, the current reads of all groups gave `NO_MAJORITY`.
[Storage](../../docs/storage.md) promises that writes wait and reads work.

## Cause

A full disk accepts deletes. They fill the preallocated WAL segments, and no checkpoint can complete to release one. The next append waits for space in
`StoragePipeline.retryWhileDiskFull`. `BatchWriter.isWalStalled` sees only the age of the oldest unsynced batch, so it treats that wait as a hung disk. Then:

1. `LeaseHolder` stops renewing its leases, so reads need a majority. That is intended: a reader that cannot confirm entries must not delay commits.
2. `FailureDetector` reports the node as unhealthy. Once a majority does, `ReadService` refuses the read, although every voter could answer its position query.

## Failed attempt

The health check ignored a stall while `isDiskFull()`. The test then passed, which confirms step 2 as the cause. But `isDiskFull()` only means that free space is below the reserve.
In a simulation with all five disks below the reserve and a hung sync at the leader, a delete and a current read of its group then each failed after 100 s of retries.
Without the change, the delete took 3 s and the read 0.08 s. So one node's failure would stop a group, and the change was dropped.

## Fix

The heartbeat has [a separate state](stuck_store_costs_majority.md) for a node that cannot write. It stays suspected, so a healthy site takes over from a hung disk as before.
It counts towards the majority of a current read, because a position query writes nothing. If no full site is healthy, witnesses forward reads to a stalled one.

Each such read costs a round trip, since the nodes hold no leases. Writes and watches still get `NO_MAJORITY`.

## The group's own undecided delete

A current read of a group whose own delete is undecided waits for that delete. Some voters have logged it, so a later leader may or may not adopt it, and deciding takes a write.
A second attempt let a leader that a majority confirms skip its own tail, as it does under leases. The test's read of that group still failed, probably because the WALs fill at
different times and another site had started an election by then. The change was dropped.

So the leader now avoids such a delete. The WAL always has its next segment ready. A node that finds no space for one still has the whole of its current segment, at least 1 MiB, and reports
a `wal_capacity_bytes` of 0 in its heartbeats. A leader refuses deletes with `DISK_FULL` while the other voters are no majority, and the entries in flight are decided in the remaining space.
A leader that is exhausted alone refuses nothing: it stalls, and another site takes over, as before. Earlier releases ignore the field, and never set it.

On three real nodes with no free space, 0.6.0 timed out on the group's current reads at every site. Now the deletes are refused and the reads work.

## A delete that exceeds the WAL

The heartbeat first had only a flag. A full node now reports the size of its next segment, or its free space if that is larger, and a leader refuses a delete of over half the size that a majority can log.
On three real nodes with no free space, a delete of 6 MB blocked its group's reads at every site. Now it gets `DISK_FULL`, the reads work, and smaller deletes commit.
`kopra group describe` said that deletes are accepted while the WALs refused them. It now uses the leader's rule.

## What remains

A burst of deletes that fills the WAL within one heartbeat, or a copy-on-write file system, which has no preallocated space, can still leave an entry undecided. No leader knows what the others are sending to a voter.
A restart with no free space still fails if its replay does not fit in two memtables; it succeeds once there is space.

## Test

`ExhaustedDiskScenarioTest.servesCurrentReadsWhileADeleteInAnotherGroupWaits` reads every other group at every site.
`servesCurrentReadsOfIdleGroups` is the control with no delete.
`refusesDeletesBeforeOneStaysUndecidedAndBlocksItsGroupsReads` covers the refusal. The first test therefore now stalls the WALs with a burst of deletes, and asserts that they are stalled.
`servesCurrentReadsOfAGroupWhoseDeleteExceedsTheWal` covers the large delete, and the expected failure `servesCurrentReadsOfGroupsWhoseDeletesTogetherExceedTheWal` shows what remains.
