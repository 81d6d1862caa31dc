# fast_clock_deletes_running_upload

**Found by** an independent model reading the uses of wall clocks; a simulation confirmed it.

**Symptom.** A home whose wall clock was a day ahead deleted uploads in progress when the scrubber visited their group. Their attach was refused.

**Cause.** `UploadCollector` compared an upload's start with that one clock.

**Fix.** When an upload has expired by the home's clock, the home asks the group's other full sites for theirs, and deletes only what has also
expired by an answer. With one site, the second clock is the wall time at the node's start plus the monotonic time since.

| Rejected | Why |
|---|---|
| Compare with the group's newest transaction id | An idle group would never be collected |
| Delete a day after the first sighting, by the monotonic clock | A timer for each such group, which every restart loses |

**Not covered at first.** A single site that starts with a wrong clock, two wrong sites, and a client whose clock is a day behind. Each still ends in a
refused attach, never in a damaged value.

**Cost.** One exchange of messages for each group with an expired upload.

**Test.** `UploadScenarioTest.homeWhoseClockIsAheadKeepsAnUploadInProgress`.

## The remainder

**Cause.** A restart made a step of the clock invisible, and one other site's answer was enough.

**Fix.** A client [dates its upload by the leader's clock](upload_expiry_trusts_client_clock.md), so only two things can shorten it: a later step of that clock, and another site's clock.

- `UploadClock` stores the lowest wall time of each 15 minutes of running time, for a day. An upload has expired only if it is older than all of them, so a forward step counts after a day of running, also across restarts.
- The home waits for that time from every storage site, and uses the lowest.

**Rejected,** by reasoning. Storing each upload's first sighting. Its state is unbounded, and every deletion would be a day later.

**Limits.** The samples are stored from cluster version 3. A node without them trusts its clock at that start, and one that never runs for 15 minutes deletes no newer upload.

**Cost.** One write of under 1 KB every 15 minutes. An upload expires up to 15 minutes later, plus the time for which a node was down in the last day. A visit deletes nothing while a storage site does not answer.

**Tests.** `UploadClockTest`, `KnownCommitScenarioTest.onlyNodeThatStartsWithAFastWallClockKeepsAnUploadInProgress` and `UploadScenarioTest.keepsAnUploadThatIsDatedByASiteWhoseClockIsBehindAllOthers`.
A real node that restarted two days ahead deleted a running upload before the fix. After it, the node deleted only an upload that was two days old.
