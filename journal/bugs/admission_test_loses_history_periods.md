# admission_test_loses_history_periods

**Found by** a full test run on a busy machine, once in three runs.

**How it showed.** `AdmissionQueueLimitTest` timed out while it waited for the job's limit.

**Cause,** by reading. No limit starts before 50 periods of history. The test sent a batch every 101 ms, and a period ends only with a batch that is handled 100 ms after its start. A delay that was over 1 ms longer than the next one so merged two periods, and 60 rounds gave fewer than 50.

**Fix.** Each of those rounds waits until the loop has handled its batch. The flood and the assertions are unchanged.
