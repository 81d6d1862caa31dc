# demoted_replica_never_catches_up

**Found by** an independent model, in a test of placement changes under faults.

**Symptom.** A group's full sites changed from a and c to a and b, and a failed while b was copying the rows. Every request at c then failed, and b never finished, although the two were a majority.

**Cause.** The leader skipped c as a witness at once, so c lacked the last entry, and refused b's requests for rows at that position for ever. And c passed its own requests to b, which had no rows and could not pass them back.

**Fix.** While a change of the row sites is not stable:
- The leader skips no site. A source that has rows but is behind a snapshot's position fetches the entries from the requester, which also repairs a group that 0.2.0 left in this state.
- If a row site is down, a demoted site with rows follows the owner of the highest ballot, and leads itself if that is not live. A row site that gets its rows takes the lead with one election, and the demoted site then defers to it.
- A snapshot read at a site without rows may go to a demoted site.

**Wrong guess.** The first version kept the preference for the site whose term had fenced the ballot. That is the successor b, so c's requests still failed for the first seconds: 2 of 37. Now none does.
Returning a call to the site that passed it on would need a new field to prevent a loop between two sites without rows.

**Not changed.** A watch still goes only to the row sites.

**Cost.** Witnesses get every entry during a change.

**Tests.** `DemotionScenarioTest.demotedSitesServeRequestsDuringTheCopy` fails without the fix. The other two tests of that class pass without it: four attempts did not make the simulated leader skip a demoted site. So only the run on real processes covers the skipping and the fetch by a source that is behind.
