# medium_procedure_writes_exhaust_heap

**Found by** an independent model trying to break the fix of [procedure_writes_exhaust_heap](procedure_writes_exhaust_heap.md).

**Symptom.** One commit queued 60 messages for 100 receivers, whose handler writes 250 KB. With a heap of 345 MiB, nodes exited in 2 of 4 runs, once a majority.

**Cause,** by reading and in the simulator; no heap dump was taken. Only a call that writes over 256 KiB needs a permit. A job without one collected up to 8 MiB of smaller calls, any number of groups ran such a job, and the budget for tails is checked between jobs.

**Fix.** A job without a permit ends with the call that takes it past 256 KiB. The script then ended no node in three runs. It does not check that the messages arrive.

**Cost.** A busy group with medium writes takes more jobs. Not measured.

**Test.** `WriteMemoryScenarioTest.jobWithoutAPermitEndsOnceItsProceduresHaveWrittenMuch`: 20 entries without the fix, and 5 with it. Its first version expected at most 3, a wrong guess: small jobs go on until the tails reach their budget.
