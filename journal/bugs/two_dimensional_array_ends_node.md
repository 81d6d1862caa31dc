# two_dimensional_array_ends_node

**Found by** an independent model testing the clients and procedures.

**Symptom.** `new int[20000][20000]` in a procedure ended its node with `OutOfMemoryError`. The same size in one dimension was refused.

**Cause.** The JVM has three instructions that allocate arrays, and `InstrumentingClassLoader` checked two.

**Fix.** `multianewarray` is checked too. The size includes the header of each inner array, since millions of empty rows also fill a heap. The lengths pass through new local variables, so the original stack map frames stay valid.

The first version skipped the check if a length was negative, expecting the JVM to throw. It does, but after it has allocated the outer array: the fix's tester ended a node with `new int[1000000000][-1]`. A negative length now counts as 0.

**Cost.** One small array for each such allocation.

**Test.** `SupervisedProcedureTest.stopsACallThatAllocatesTooMuchAndReturnsItsShare`, with `allocate-matrix`, `allocate-negative-rows` and `allocate-empty-rows`. On real processes no node exits now.
