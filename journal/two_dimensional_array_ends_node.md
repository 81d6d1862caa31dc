# two_dimensional_array_ends_node

**Found by** an independent model testing the clients and procedures.

**Symptom.** `new int[20000][20000]` in a procedure ended its node with `OutOfMemoryError`. The same size in one dimension was refused.

**Cause.** The JVM has three instructions that allocate arrays, and `InstrumentingClassLoader` checked two.

**Fix.** `multianewarray` is checked too. The size includes the header of each inner array, since millions of empty rows also fill a heap. The lengths pass through new local variables, so the original stack map frames stay valid.

**Cost.** One small array for each such allocation.

**Test.** `SupervisedProcedureTest.stopsACallThatAllocatesTooMuchAndReturnsItsShare`, with `allocate-matrix` and `allocate-empty-rows`. On real processes no node exits now.
