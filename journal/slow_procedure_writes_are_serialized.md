# slow_procedure_writes_are_serialized

Open; no fix was attempted yet. A regression of [procedure_writes_exhaust_heap](procedure_writes_exhaust_heap.md), which stays because that bug stopped a majority.

**Found by** an independent model testing that fix, in one run on each build.

**Symptom.** 20 clients called a procedure that sleeps 0.7 s and writes 300 KB. 19 of 76 calls succeeded, and another group's call took 7 to 10 s. Before, all 601 succeeded, and that call took at most 0.43 s.

**Cause.** A procedure that writes over 256 KiB runs again with a permit, and holds it while it blocks. A small node has one.

**To try.** Reserve the measured size from a budget of bytes.

**Test.** `WriteMemoryScenarioTest.slowProceduresThatWriteMuchDoNotDelayAnotherGroup` is expected to fail.
