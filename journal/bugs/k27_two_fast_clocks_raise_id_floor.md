# k27_two_fast_clocks_raise_id_floor

**Found by** the model that designed the [transaction ids](../transaction-ids.md), by reasoning.

**Tried** on a real node, with libfaketime. The node's clock and the ids' times were a year ahead for 30 minutes, with 300 writes, and then correct. An id with the
correct time was then refused as too old, so the floor had moved. `kopra put` dated its id as the refusal told it, and committed, and so did 2,000 more writes with later ids.
That their id rows stay is known from the code; no command counts those rows.

**Fix for three or five sites.** The floor rises only to a time that the clocks of a majority have shown, minus the window. The leader takes it from the replies to its probes, as timers do.
On three real sites, with one of them and the client a year ahead, an id with the correct time was then refused before the fix, and commits after it. A control group still expired its ids.

**Cost.** The floor does not rise while no majority has answered a probe within a lease.

**The floor must rise with one site,** or a majority of wrong clocks. Take a machine that was off for a year, and one whose clock is a year ahead at its start. Disk and requests are equal, and the first must expire its ids, or they would grow without limit.
So the floor rises in both. It cannot go back, since a resend of a deleted id would run twice. Each later id is then dated at the floor or above, and the same clock readings occur when a correct clock has been set back, so no wall clock can expire those ids.
No write fails or runs twice. The effect is one small row for each write of such a group, until real time reaches the floor.

**Rejected,** by reasoning. The group could store how far its floor is ahead of the clock, and expire ids by that shifted time. But a leader whose clock is behind would store the same shift, and one client with a fast clock could then raise the floor.

**A partial attempt** (commit e5348a84, not released). A floor ahead of the wall clock rose by half of the leader's monotonic time, once in a window. One in-memory group got 25,920 writes in three days:

| The client dates its ids | Records left | Refusals |
|---|---|---|
| At the suggested time | 311 | 201 |
| From the suggested time on, as the Java client does | 4,630 | 5 |
| The same, with a new proposer every 5 minutes | 26,163, with those from before | 3 |

So it works only under a stable leader. It needs two more fields in the group's state, refuses ids at the floor that commit today, and doubles the time until real time reaches the floor.
It changes the rule that prevents a second execution, to save small rows after a rare fault, and was not tested under faults.

**Tests.** In `KnownTransactionBugsTest`, `idsExpireAfterTheClocksOfAClientAndALeaderWereAYearAheadOfTheMajority`, and the expected failure `idsExpireAfterTheClocksOfAClientAndTheOnlySiteWereAYearAhead`.
