# A site that had found a fork kept reporting it after the repair

**Found by** an independent model reading the fix of [forked placements](scrubber_never_repairs_forked_placement.md), and shown by a test.

**How it showed.** Site a recorded a fork as unrepaired, and became a witness before its next comparison. After one more write, `status` named the group as a problem for good, although its replicas were equal.

**Cause.** Only the site's own complete comparison cleared a finding, and it asks for the end of its own log. Leaders skip witnesses, so every full replica was past that position and refused. A follower of a busy group is behind in the same way.

**Fix.** A query says whether its asker has a finding. If the group's regular asker is ahead of such a query, it compares the group itself. If that comparison is complete and equal, it sends a confirmation.
That clears a finding at an earlier position, unless the receiver has rows that were not compared.

| Option | Why not |
|---|---|
| Let the witness catch up first | It is always behind a busy group |
| Require equal full sites in the confirmation | A skipped witness may have an old placement |
| Every replica that is ahead compares | Two followers of a busy group would trigger each other's queries for as long as a site is down |

**A failed attempt.** The first fix passed the simulator, and failed on real processes in 2 of 2 runs. A replica that refused one site's query also discarded another site's waiting query, whose comparison
then blocked the group's next one for 30 lease durations. The fix makes those two queries arrive together. A refusal now discards only its own query, and the finding then cleared on real processes.

**Cost.** One more comparison after a finder's query that came too late, and one new kind of peer message. A lost query or answer still delays the confirmation by 30 lease durations.

**Fixed later.** [A node that no longer stores the group's shard](finding_outlives_shard_move.md).

**Test.** `PlacementForkScenarioTest.formerAskerClearsItsFindingOnceTheReplicasAreEqual`. Its first version passed without the fix: its witness was nearer than a full site, and so was never skipped.
`refusalOfAnOutdatedQueryLeavesTheWaitingQueryToBeAnswered` covers the discarded query. The two conditions on a confirmation are by reasoning, and have no test of their own.

## A shorter side that copies the rows is still not named

The scrubber cannot report this. Once the entries are gone, a replica on the shorter side of a fork has the same header as one that merely lags, and the longer side has no rows at that position to compare.
Telling them apart needs a digest of the history at every past position, kept after its entries. The fork does end in one history, which the unequal cases of `forkEndsInOneHistory` check.
The node whose rollback caused it logs that acknowledged commits may be lost, and keeps that in `set-aside/REASON`.
