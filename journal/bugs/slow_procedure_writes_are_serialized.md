# slow_procedure_writes_are_serialized

A regression of [procedure_writes_exhaust_heap](procedure_writes_exhaust_heap.md).

**Found by** an independent model testing that fix, in one run on each build.

**Symptom.** 20 clients called a procedure that sleeps 0.7 s and writes 300 KB. 19 of 76 calls succeeded, and another group's call took 7 to 10 s. Before, all 601 succeeded, and that call took at most 0.43 s.

**Cause.** A procedure that writes over 256 KiB ran again with a permit, and held it while it blocked. A permit stands for the largest possible job, and a small node has one.

**Fix.** The permits of procedures and deliveries are divisible, into 64 units of 256 KiB. A call takes the units for the most that it has carried, read or written so far, and 16 MiB take a whole permit.
- A call that finds its units free does not restart.
- A refused call waits for the size that was refused. If it outgrows that and is refused again, it waits for [twice the size](blocking_readers_escalate_to_whole_permit.md) (at first, for a whole permit).
- A call that holds units may take more before the waiters do. No new call may, so a waiter for a whole permit does not starve.

**Options.** A separate budget for writes would have added to [the sum of the budgets](budgets_exceed_small_heap.md), and left procedures with a large argument or large reads serial.

**The same mistake.** A job took the permit of its first call's kind, so a procedure that followed a large put of its group blocked while it held the permit of all large puts.
Each call now uses the permit of its own kind, and a job that holds the other one ends before a procedure or delivery.

**Result.** The script's 821 blocking calls succeeded, and the other group's call took under 0.1 s. The scripts of the three earlier bugs of these permits still pass.

**Remains.** Blocked procedures that together hold all units, such as 32 of 300 KB on a small node, delay other large procedures. One with an argument of 6 MiB takes the permit for bulk writes.

**Cost.** A large procedure may run three times instead of twice. A job with a part of a permit evaluates one call.

**Tests.** `WriteMemoryScenarioTest.slowProceduresThatWriteMuchDoNotDelayAnotherGroup` and `slowProcedureBehindALargePutDoesNotDelayAnotherGroupsPut`; `LargeWritesTest.proceduresShareThePermitsByTheirBytes`.
Two older tests occupied the permit with a call of 256 KiB. They now use one of 16 MiB, and a budget that admits it.
