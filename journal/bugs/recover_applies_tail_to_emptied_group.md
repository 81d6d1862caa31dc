# recover_applies_tail_to_emptied_group

Found by an independent model testing membership changes.

## How it showed

A full site failed under load, so the witness began to accept entries. Then the other full site failed, and the operator ran
`node recover`. Groups that were counted as emptied held the rows of their last transaction and nothing else, and `status` counted dead
letters that no group held.

## Cause

The member that gave up a group's rows installed empty rows at its commit position, and kept the tail that it had copied. So did the
witness. The next election adopted that tail. An entry holds absolute puts and a whole `GroupState`, both computed from the lost rows.

## Fix

Before it takes old rows or none, that member skips to a stable position one above every listed log (`CopyPage.skipLostEntries`). No entry
exists for that position, so any other member can reach it only by a skip, which already discards a tail, stale rows and an unfinished
snapshot. No new message or record was needed. The skip is logged before the rows, so a crash between the two repeats the decision.

If no source retains an entry or waits for a snapshot, there is nothing to discard, and it does not skip.

The emptied state also loses its outbox positions and its backup cut, which described the lost rows.

## A first attempt that failed

The report suggested a skip to the highest listed position, and the first version did that. In 2 of 300 seeds of the new
generator, a group still had a gap: one returned a ledger with the rows 1, 15, 16 and 17. Without a tail there is
nothing to skip. The explanation, by reading: a survivor that is waiting for a snapshot buffers the effects of the committed entries that it learns, and applies
them on top of the first chunk that any source gives it. That is right for a chunk of the true rows, and wrong for empty ones. With the extra position, that
survivor must skip, `SnapshotReceiver` drops its transfer, and both seeds pass.

## The generator

No seed of the simulator lost a majority, since its model cannot say which commits may go. `MajorityLossSimulation` uses weaker checks
that need no model. Each action increments a count and writes the row with that number, so a prefix of a log has exactly the rows 1 to count.
It also compares the outbox and dead letter counts with the rows, the full replicas with each other, and each group's next position with all that clients saw.
The older `RecoveryScenarioTest` checked only that the sites agree, and they agreed on the wrong state.

On the unfixed code, 15 of the first 30 seeds fail.

## Other places

- Old rows from a lagging replica: the same skip. See [recover_outbox_count_halts_majority](recover_outbox_count_halts_majority.md).
- A deposed leader's tail: see [recover_adopts_superseded_tail](recover_adopts_superseded_tail.md).
- Groups that an earlier recovery has mixed cannot be told from intact ones, so they are not repaired. Restore them from a backup.

## Cost

Commits in a tail above lost rows are now dropped. They were not usable before. A lost group's log position may rise by one more.

## Test

`MajorityLossSimulationTest`; `-DmajorityLoss.seeds=N` sets its seed count.
