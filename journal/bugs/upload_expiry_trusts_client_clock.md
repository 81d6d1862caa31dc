# upload_expiry_trusts_client_clock

**Found by** an independent model stepping an application's clock. [An earlier fix](fast_clock_deletes_running_upload.md) had named the case as not covered.

**Symptom.** An application whose wall clock was 25 hours behind uploaded a value, and its attach 30 s later was refused as expired. No value is damaged. The scrubber must visit the group during the upload.

**Cause.** An upload's id has the client's time, its marker's key sorts by that time, and `UploadCollector` compares it with the nodes' clocks.

**Fix.** The marker's write sets the new `ConditionalWrite.returns_wall_millis`, so its result has the leader's time. If the upload id is over 10 s behind that,
`ValueStreamer` replaces the id and the marker before it sends a chunk. It never moves the time back, so a leader whose clock is behind shortens no upload.

| Rejected | Why |
|---|---|
| Date the id by `IdClock` | It learns the time only from a refusal, which a group with few commits never gives |
| The leader refuses an expired marker | An earlier client with such a clock could not upload at all |
| A second row with the leader's time | The attach of an earlier client would not delete it |

**Not covered.** The client libraries of earlier releases still use their own clock.

**Cost.** Two protocol fields, and one more commit for each upload of a client whose clock is behind. A leader whose clock is ahead delays the deletion of an abandoned upload by that much, as a client's does.

**Tests.** `ValueStreamerTest` for the client, and `UploadScenarioTest.keepsAnUploadThatIsDatedByTheLeadersClock` for the nodes. A second reader showed that a client of 0.4.0 still loses its upload, so `keepsTheUploadOfAClientWhoseClockIsBehind` remains an expected failure.
On real processes, with the client 25 hours behind, the attach was refused before the fix and commits after it.

**Closed in 0.6.0.** Only client libraries before 0.5.0 are affected, so the expected failure was removed, and the changelog says to upgrade them.
