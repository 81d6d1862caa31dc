# recursive_allocation_ends_node

Open. A fix was built and undone. Release 0.4.0 has the bug too.

**Found by** an independent model testing [the check of arrays](two_dimensional_array_ends_node.md).

**Symptom.** A procedure that built a tree with `new long[8000]` in each leaf ended its node with `OutOfMemoryError`. The resend ran in a child process and was refused.

**Cause.** Small allocations are left to the checks at backward branches, and a recursion has none.

**Attempt,** in 9077acc4: each small array counted as an iteration. The script passed, and the next tester found two new bugs.

- After a timeout, the varargs array in `finally { String.format(...); LOCK.unlock(); }` stopped the call again, so the lock leaked. 9 of 12 later calls timed out.
- A stopped call's static initializer took a stack trace for each small matrix: 17 s instead of 1.5 s.

The first breaks procedures that follow the manual, which is worse than one node's exit for a faulty one. A check at each method entry would have the same effect.

**Tests.** `SupervisedProcedureTest.stopsARecursionThatAllocatesTooManySmallArrays` and `stopsARecursionThatAllocatesTooManyObjects`, expected to fail.
