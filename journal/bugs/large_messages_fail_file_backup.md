# large_messages_fail_file_backup

**Fixed.** Found while fixing [large_dead_letters_exhaust_backup_heap](large_dead_letters_exhaust_backup_heap.md).

**Symptom.** `backup create FILE` of 30 groups, each with a dead letter of 12 MB and 950,000 fields, failed with `OVERLOADED` ("The response was
dropped") or `UNAVAILABLE` in 3 of 3 runs in which the four cores also ran another cluster and a build: one before that fix, and two after it. The
command had a heap of 540 MiB. Three runs without a second cluster passed, one of them with that heap.

**Probable cause, from reading.** An `export_group` query decodes each message and encodes it again, without a reservation for the decoded size. Concurrent
exports then exceed the request timeout, or the connection's 32 MiB of unsent responses.

**Fix.** The query builds its chunk from the stored bytes (`EncodedExport`), as `OutboxReader` does for deliveries.

**Result.** The failure itself did not recur on two shared cores, with or without the fix, so its cause is still only probable. A backup of 30 dead letters of 10.7 MB and 90,000 steps each took 24 and 23 s before, and 16 and 13 s after.

**Test.** `BackupCutsTest.exportQueryKeepsADeadLetterEncoded` shows the decoding, not the failed command.
