# upload_expiry_trusts_client_clock

**Found by** an independent model stepping an application's clock. [An earlier fix](fast_clock_deletes_running_upload.md) had named the case as not covered.

**Symptom.** An application whose wall clock was 25 hours behind uploaded a value, and its attach 30 s later was refused as expired. No value is damaged. The scrubber must visit the group during the upload.

**Cause.** An upload's id has the client's time, its marker's key sorts by that time, and `UploadCollector` compares it with the nodes' clocks.

**Open; no fix was built.** `IdClock` cannot date the id: it learns the groups' time only from a refusal, which comes after the id is in the first chunk's keys. A marker dated by the leader needs a new kind of write, or a second row that the attach also deletes.

**Test.** `UploadScenarioTest.keepsTheUploadOfAClientWhoseClockIsBehind`, expected to fail.
