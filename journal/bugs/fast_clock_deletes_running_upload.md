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

**Not covered.** A single site that starts with a wrong clock, two wrong sites, and a client whose clock is a day behind. Each still ends in a
refused attach, never in a damaged value.

**Cost.** One exchange of messages for each group with an expired upload.

**Test.** `UploadScenarioTest.homeWhoseClockIsAheadKeepsAnUploadInProgress`.
