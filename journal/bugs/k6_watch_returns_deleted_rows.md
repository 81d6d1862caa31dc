# k6_watch_returns_deleted_rows

**Found by** an earlier audit, which narrowed the promise instead. An independent model testing deletion showed it in plain use.

**Symptom.** A client deleted a group, and its next `pollChanges(group, 0)` returned the deleted value, for 4 to 8 of 10 groups.

**Cause.** The home answered `POSITION_TOO_OLD`. The client then tries every other site, since sites retain different amounts, and so searched
for a replica that had not applied the deletion. A replica made itself current only for a watch that was ahead of it.

**Options.**

| Option | Problem |
|---|---|
| Make the deletion's error final in the client | A client whose nearest replica lags is still wrong |
| Confirm only a watch that is behind the replica, as the report suggests | A replica that lacks both the write and the deletion is exactly at the watch's position, and delivers the write as it catches up |
| Confirm before each response | Adds a round trip to every change |
| **Confirm when a watch that can deliver rows starts** | Chosen |

**Fix.** `WatchService.serveWatch` waits for `CurrentReads.awaitCurrent`, unless the watch asks only for positions. Waiting alone would have changed two
behaviours: a replica that cannot catch up would hold the watch for its whole timeout, and an idle poll shorter than a round trip would fail. So after one
lease duration the watch gets `UNAVAILABLE`, or "no change" in exactly the cases in which it got that before.

A snapshot read by another client can still show a deleted group. It needs no majority, and a cut-off replica cannot learn of the deletion.

**Cost.** Nothing at a site that serves current reads locally, such as the home. Elsewhere each poll first asks a majority for the ends of their
logs, so a watch there that is behind gets a batch of changes per round trip, and needs a timeout above it.

**Test.** `WatchScenarioTest.watchThatStartsAfterADeletionGetsNoDeletedRow`, with a replica that has the row and one that does not.
