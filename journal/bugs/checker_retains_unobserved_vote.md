# checker_retains_unobserved_vote

**Found by** the simulator: `kopra verify simulate --first-seed 10032888 --trace-group g0` on commit 5ef655bb. The defect is in the checker.

**Symptom.** `agreement`: b1 "accepts in round 2 another entry than round 1 chose for position 11".

| Time (s) | Event |
|---|---|
| 1.55 to 1.63 | c1 accepts positions 11 to 13 from leader b1, whose own sync is slow |
| 1.80 | b1's sync completes while its event loop is paused, so the sync callbacks do not run |
| 2.67 | `DAMAGED_LAST_FRAME` kills b1 and damages that frame. The disk proof survives and matches the recovered WAL |
| 2.96 to 3.08 | b1 wins round 2 with a1, and proposes another entry for position 11 |

**Cause.** `ConsensusChecker` counted a vote when the disk synced it, and never removed a chosen entry. A node counts its vote only in the sync
callback, which first advances the disk proof. No record, message or response treated a position above 10 as committed, so the loss equals a torn write.

**Fix.** When a recovery loses batches, the checker revokes their votes if the machine has its disk proof and no process observed any of those
batches, in a sync callback or in an earlier recovery. An entry then stops being chosen if it is unannounced, has a majority with those votes, and
has none in any ballot without them. Other lost votes still count toward that majority. `GroupHistory` and `QueueChecker` revert the entry.
Faults, workloads, schedules and random draws are unchanged.

**Rejected.** Counting a vote only in its sync callback would weaken the check for every schedule. Reading the observed sequence from the disk
proof would hide a node that fails to advance its proof.

**Limit.** An entry that retains a majority in a later ballot keeps the ballot that first chose it. That can cause a false violation, but hides none.

**Tests.** `UnobservedSyncScenarioTest` scripts the schedule, and expects `agreement` to fail if the sync was observed and the proof is stale.
`ConsensusCheckerTest` covers announced entries, repeated votes and other majorities. `QueueCheckerTest` covers the undo actions.
