# recover_reuses_position_for_snapshot_reads

A regression of [jump_read_precedes_tail_commit](jump_read_precedes_tail_commit.md).

**Found by** an independent model testing that fix, in one run on real processes.

**Symptom.** A leader stops with unacknowledged writes, its successor commits others at those positions, and the successor's majority is lost. After `node recover`, snapshot and `AT_LEAST` reads gave a lost commit's position with the tail's rows, in 12 of 12 groups.

**Cause.** An entry has the position at which it was evaluated. A tail that commits after a loss therefore has positions from before the jump, which the lost history may have given to other entries. Those two kinds of read did not wait for the jump's entry.
A rollback of all disks to copies with a tail did the same, with no recovery.

## Fix

**A replica shows a position from before a jump only if it had reached that position before it had the jump.** Nothing commits between a loss and its jump, and no node handles a message from a newer map. So such a position is from before the loss, and has one meaning.

| Step | Where |
|---|---|
| A record that commits entries or installs rows stores the shard's jump offset in the header, as `required_jump_offset`. It is cleared once the state has that jump | `ReplicaLog`, `Replica` |
| Meanwhile every read of the replica, also a queued one, is served as a current read, which waits for the jump's entry | `ReadService`, `CurrentReads`, `CallTable` |
| A full replica that commits such an entry asks for the jump's entry in the background, so snapshots soon need no majority again | `CurrentReads`, `JumpEntries` |
| A shard copy passes on the source's value, so a rebuilt node still serves snapshots of idle groups alone | `CopyStream` |

## Faults of the first version

A second model reviewed it before it landed.

- Only a leader asked for the jump's entry. A site that had missed ordinary commits before a jump caught up, was isolated later, and gave `NO_MAJORITY` for snapshots of those groups. Now every full replica asks, for 256 groups at a time.
- `CallTable` took the waiting read for a snapshot. It timed out instead of failing with the majority, and used up its retries while another jump was pending.

## Rejected

All by reasoning.

| Option | Fault |
|---|---|
| Apply the jump to the entries that a recovery adopts | They may have been acknowledged. The first would then be above the acknowledged position of the second, and a read of at least that would lack it. It also misses rollbacks |
| Every snapshot after a recovery waits for the jump's entry | Survivors would serve no snapshot during the rebuild, and each idle group would need a majority once |
| The leader commits the tail only together with the jump's entry | A lagging replica learns entries in chunks, and can stop between them |
| A flag in the group's state | Replicas would have different states at one position, and [a recovery](recover_adopts_superseded_tail.md) takes that for different entries |

## Other places

Pinned reads start like any other read. Exact reads and watches already waited for the entry. A backup's reads, which are exempt from it, now wait in these groups.
The response to a write of the adopted tail, or to its resend, still has the earlier position: that write may have been acknowledged with it. Like every position from before the jump, it is stale.

## Cost

- One more entry for each group that has a tail or a lagging full replica during a jump: a replica cannot tell an adopted entry from an old commit that it had missed. Its snapshot reads there wait for that entry.
- The background request is dropped if it fails, if the node restarts or its disk is full, or if 16,384 others are queued. [Background repair repeats it](dropped_jump_request_blocks_snapshots.md).
- A new field in WAL records and headers, in data format 6, which earlier releases refuse to open. A tail that an earlier release has committed is not marked.

## Tests

`PositionScenarioTest.snapshotOfAnAdoptedTailHasNoLostPosition` and `snapshotsOfAnAdoptedTailAndOfAnIdleGroupNeedNoMajorityAfterTheRecovery`; `JumpScenarioTest.snapshotDoesNotShowARestoredTailAtALostPosition` and
`replicaThatHasCommittedATailAfterAJumpHidesItAcrossARestart`. `isolatedSiteServesSnapshotsOfEarlierCommitsThatItLearnedAfterAJump` and `snapshotThatWaitsForAJumpEntryFailsWhenTheMajorityIsLost` cover the faults of the first version.

On three real processes, 12 groups were recovered from a superseded tail, and each site was then isolated. Before the fix, all 72 snapshot and `AT_LEAST` reads gave the tail's rows at a lost position. With it, all succeed above the jump.
