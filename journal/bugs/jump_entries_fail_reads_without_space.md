# After a position jump, current reads fail on disks with no free space

Ended in 0.6.0, where [history ids](../history-ids.md) replace position jumps.

Found by an independent model testing position jumps on full file systems.

## How it showed

Some time after a position jump, another program took all free space on every node. No client wrote. After current reads of about 240 idle groups, the current reads
of all groups failed. [Storage](../../docs/storage.md) promises that reads work.

## Cause

The first current read of each group after a jump [commits an entry](jump_read_precedes_tail_commit.md) (`CurrentReads.requestJumpEntryIfNeeded`).
`WritePipeline.proposeJumpIfNeeded` does not check for disk space, so that reads work below the reserve. With no free space, those entries fill the preallocated WAL.
The read whose entry does not fit cannot finish, and the stalled WALs then [fail the reads of all other groups](deletes_without_space_fail_reads.md).

## Options

| Option | Fault |
|---|---|
| Ignore a stalled WAL in the health check while the disk is full | Tried. The read still fails, with `UNAVAILABLE`, because its entry is not durable. It also prevents the failover from a hung disk |
| Serve the read without the entry | Positions would no longer order reads and commits, and lost positions could return |
| Propose no jump entry while the disk is full | Reads of idle groups would fail as soon as free space is below the reserve, where they work now |
| Commit every group's entry in the background after a jump | One write for each group, and the bug remains until that has finished |

A complete fix must apply a jump with no write for each group. Fixing the stalled WAL's effect alone would limit the failures to groups that lack their entry.

## Test

`ExhaustedDiskScenarioTest.servesCurrentReadsOfIdleGroupsAfterAJump` is expected to fail. `servesCurrentReadsOfIdleGroups` is the control with no jump.

The first version passed, even with 256 groups. The simulator's exhausted disk stopped only the growth of the WAL, so checkpoints completed and its segments were reused.
`SimulatedStore.setExhausted` now stops the checkpoints too. The random fault `DiskFaults.fillDisks` does not use it.

## A failed attempt: a poll instead of an entry

A leader without space asked every voter to confirm the group's last position, and answered the read at the position that the jump entry would later get. A second model reviewed it, and it was dropped before any real-process run:

- It returned the position of an uncommitted entry, so two of the simulator's checks had to be relaxed.
- By reading, a later snapshot read could give a lower position for the same rows.
- It needed every voter, so the outage remained with one site down.

A later review found no small fix: every option above either needs the write or gives one entry two positions. The [background requests](recover_reuses_position_for_snapshot_reads.md) for jump entries do not start on a node whose disk is full.
