# A commit across a jump has a lower position than a read that lacks it

Found by `kopra verify faults --sites 3 --duration 30 --seed 5`, in one run, as a violation of `SERIAL_ORDER`.

## How it showed

A commit with base position 1799429970975017 lost its majority. After a disk rollback and a reboot, its shard jumped. A read of at least that base position then
returned position 1800430001975017, without the commit. Half a second later, a resend of the commit succeeded at 1799429970975018.
The rows were right and nothing was lost, but positions did not order the read and the commit.

## Cause

A read added the shard's current offset to the replica's commit position, while a commit's position is fixed when it is evaluated. So one entry had two positions, and the
higher one was above those of later entries. An undecided commit is only one form: a snapshot read at a lagging replica was also above a commit that was acknowledged before the jump.

## The invariant

**A position is a function of the log up to that entry, and of nothing else that changes.**

`position = log position + the shard's base offset + state.jump_offset - state.jump_log_position + state.position_offset`

A jump raises `Shard.jump_offset`. A group applies it with an empty entry, which its leader proposes before any other (`WritePipeline.proposeJumpIfNeeded`). The base offset is frozen at the
first such jump, so groups of earlier releases keep the positions that they have reported.

| Property | Argument |
|---|---|
| Positions order reads and commits | An entry's offset is at least its predecessor's. So positions increase along the log, and every response names a committed entry. Paxos does the rest: a tail from before the jump is either adopted below the jump's entry, or never commits |
| Current reads never go back while no commit is lost | They are linearizable in the log. It does not matter which node has which map |
| Nor after a loss | A node that may have lost commits serves no current read before a jump. Then `CurrentReads` waits for the entry with that jump, which is [above the lost positions](rollback_jumps_positions_backwards.md), and asks the leader for it |
| Lost positions stay refused | Writes are evaluated after that entry. Exact reads and watches, also of positions, wait for it. So no position from before the jump is accepted, even if a deposed leader's tail has given it to another entry |
| A snapshot needs no majority | It shows the position that its entry has always had. A recovery changes a lost group's rows without an entry, so it applies the jump to the state that it installs (`CopyPage`). A tail that commits after the jump [is hidden](recover_reuses_position_for_snapshot_reads.md) until the jump's entry |

## Rejected

| Option | Fault |
|---|---|
| Report a commit under the offset at the time of its response | A resend must repeat the first response, and a new leader cannot know whether an adopted entry was acknowledged |
| An election before the first read, with no entry | It supersedes undecided tails, but not the commits that a lagging replica lacks. Snapshot reads would still be out of order |
| Apply a jump only with the group's next write | After a loss, current reads would go back and show lost positions again. A watch from a position just read would be refused |
| Skip the entry if all voters report no tail | An entry would again have two positions, and the case with one site down would still need all of the above |

## What the fix replaced

- `Shard.earlier_offsets`: a minimum position now compares as a number, after any number of jumps.
- The entry for a resend that is stale because of a jump: the jump's own entry precedes that refusal.

The [wait for older leases](k5_position_decreases_during_jump.md) is no longer needed for the order of positions. It stays, because it also keeps a reader from accepting an earlier position once others refuse it.

## Cost

- The first current read, watch or write of each group after a jump commits one more entry, to all voters. For a read that is a round trip or two instead of none, and it counts against the leader's
  write window. After a power loss of all sites, a workload that reads many idle groups is therefore limited by the write rate at first. The reads of a cluster backup are exempt.
- About 9 bytes in each entry after a jump, and 8 of the 128 bytes of a header cache slot.

## Tests

`JumpScenarioTest` has the undecided commit, the lagging snapshot, a deposed leader's tail, an isolated reader, and each kind of first request. `PositionScenarioTest.snapshotOfAnEmptiedGroupHasANewPosition` has the recovery.

The simulator already made such schedules, but removed the offsets before every check. Its new check `position order` compares them. On the old code it fails 22 of seeds 1 to 300, first seed 10.
Seeds 1 to 800 pass now, and so does the fault campaign that found the bug.
