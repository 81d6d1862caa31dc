# History ids instead of position jumps

## Problem

A loss of data restarts a group's log below positions that clients hold. Release 0.5.0 made positions [jump](client-positions.md) past every lost one. It could not know
what was lost, so it derived the jump from the wall clock. Jumps were in 46 files and behind 24 bug reports, and five stayed open:

- A rollback with a repeated clock [committed a write on a lost base](bugs/rollback_with_repeated_clock_reuses_positions.md).
- [Two restores of one backup](bugs/two_restores_of_one_backup_reuse_positions.md) could share positions.
- Positions fell after [a rollback](bugs/rollback_jumps_positions_backwards.md) and after [a recovery](bugs/recover_moves_position_backwards.md).
- A power loss of all sites looks like a rollback, so each group's first read cost a commit. On full disks, [reads failed](bugs/jump_entries_fail_reads_without_space.md).

A restored copy cannot compute a number above an unknown one. It can draw a value that differs from every unknown one. So we gave up order across a loss, and kept identity.

## Design

Each state has a 64-bit id. A base position, an exact read and a watch must match both values. None of this depends on detecting a loss.

| Input of the hash | The case that needs it |
|---|---|
| The previous id | The id then stands for the whole history |
| The ballot | Two leaders propose at one position |
| The proposer's random run id | Two boots from one copy have the same incarnation and ballot, and a resent procedure may compute other rows |
| The transaction id, or the message's sender and sequence | A restored memory snapshot repeats the run id too |

The hash is SplitMix64's finalizer. It guards against accidents only: a client that may write a group needs no forged id to overwrite it.
One case remains: after a memory snapshot, the same transaction id at the same position has the same id, even if its procedure computes other rows.

## Choices

These were compared by reasoning, except where a number is given.

| Question | Rejected | Chosen |
|---|---|---|
| How does a watch verify an older position? | Record the replica's own id before each commit. A witness keeps the id of rows that a recovery has replaced, and could vouch for it after a promotion | Each entry carries the id that it was evaluated on: about 10 bytes, and a new kind of WAL record |
| Where is that id? | In `GroupState`. It would be in every header, and a mail group's header, about 85 bytes by estimate, only just fits one cache slot | In `Entry` |
| A watch of positions whose next change is not retained | Refuse it. Such a watch is promised never to fall behind, and every restart would end all of them | Deliver the latest pair, which claims nothing about the past. A known mismatch is refused |
| Who refuses a commit with no id? | `RequestValidator`. `INVALID_REQUEST` is final, so a 0.5.0 client's resend across the upgrade would report a committed write as refused | The leader, after it looks up the transaction id. Base 2^63 - 1 needs no id, so `resolveCommit` of 0.5.0 still works |
| The id of a state of 0.5.0 | An entry at first use, which is the jump entry again. A constant, which two clusters would share | A hash of the log position, the stored ballot hash and the highest transaction time |
| A jump that a group of 0.5.0 has not applied | Apply it once, which keeps all of the code | Drop it. The lost position may be taken again, but no client has an id for it |
| The id in a resend's response | Derive it. It is not derivable | 9 bytes in each transaction record. Older records return 1, which no state has |
| A minimum position that the group has lost | Refuse the read. An idle group would refuse a stored position for ever | Serve a current read |
| The reset token in the header cache | 8 more bytes in each slot | A flag. Reads of idle groups that were restored or deleted parse the cached header |

The Java client lowers its remembered position when a node answers below it. It first collects the responses that arrive during one more current read.
Taking the answer's own position would forget a commit that was acknowledged meanwhile, and a later snapshot could miss it.

## Wrong guesses

- The reset token first included the cluster id, so it was never 0. Rows of 0.5.0 hold no token, and an application could not tell an upgrade from a restore. It is now 0 until the first event.
- A watch first followed the chain of ids alone, and ran across a jump entry. Two of 200 seeds reported that. It also requires consecutive positions now.
- Two ids made a watch history record's header 56 bytes instead of 40, and a test's ring missed a change 2,352 entries back, where 2,500 must be retained. Its two links became 4-byte distances, which gives 48.
- The core was to shrink by 600 lines. Removing jumps took out 602, but ids and the reset token had added 408. The net is 194.
- The removal made an outage test take 503 ms instead of 143, with a limit of 400. It had only changed the random draws: 3 of 16 seeds failed before it, and 6 after.
  A reply with missed entries filled the WAL backlog, so the `Accept` behind it was dropped until a retry. The learner now fetches again, and all 16 take 75 to 251 ms.

## Faulty variants

| Variant | Caught by |
|---|---|
| Only the position is compared | `HistoryIdTest`, and the safety checker in five scenarios |
| A commit's id is optional | `HistoryIdTest` |
| The id has no run id | The checker, in `transactionIdThatIsRepeatedAfterARollbackGetsAnotherHistoryId` |
| A watch does not look up an older position's id | `HistoryIdScenarioTest` |
| An emptied group keeps its id | The checker, in `emptiedGroupHasANewHistoryIdAtEverySite` |
| Older rows take the lost state's id | The checker, in `olderRowsHaveANewHistoryIdAtTheLostPosition`, which was written for it |
| An entry drops the stored offsets | `HistoryIdTest` |
| A map of another branch causes no new generation | `MessageGenerationScenarioTest`; [shard generations](shard-generations.md) has the other variants of queues |
| An emptied group's id depends on the member | Not caught by the recovery scenarios or `MajorityLossSimulationTest`. It is harmless: only one member at a time may empty a group (`ShardCopy.canDeclareRowsLost`), and the others copy its state |

## On real processes

A three-site cluster of 0.5.0 was rolled back, so that 201 groups had a pending jump, one of them after a lost commit. It was killed under writes to 20 more groups, and upgraded.
Each idle group kept its position, each acknowledged write survived, and three replicas agreed on all 222 ids. A write took the lost position, and the old client's base was refused.
After all nodes were killed and their sync watermarks deleted, current reads of all groups changed no position, id or reset token.
Two boots from one copy with one frozen wall clock both committed position 2, and a write on the first one's pair got `STALE_POSITION`.
The cost in throughput was not measured.

## Cost under sustained load

`mail` at 120,000 a second on 200,000 groups for 60 s, alternating on a 32-core machine, in transactions per core-second. The new build has
history ids and the other fixes of lost data of that time. Every run verified.

| Build | Run 1 | Run 2, on a contended host | Run 3 |
|---|---|---|---|
| 0.5.0 | 16,487 | 12,277, none failed | 17,165 |
| b8f5ec6c | 16,254 | 10,872, and 43,421 failed | 16,390 |
