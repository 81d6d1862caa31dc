# procedure_ends_node

The remainder of [recursive_allocation_ends_node](recursive_allocation_ends_node.md). **Partly fixed.**

**How it showed.** A procedure passed a number from its argument to `ByteBuffer.allocate`, and its node exited with `OutOfMemoryError`.

**Cause.** No check runs inside the JDK.

**Fix.** A call of a common JDK method that allocates by a size is checked like an array: `String.repeat`, `Arrays.copyOf`, `ByteBuffer.allocate`, and the capacities of lists, maps and builders (`SizedAllocations`).
On a real node, three such procedures now get `LIMIT_EXCEEDED`.

**Remains.** Other methods, method references, reflection, native code and other threads. No list is complete.

**Failed attempt.** Every call of a jar ran in the child process, which covers all of those. But one faulty procedure then stops the healthy ones, whose process it keeps ending.
On one real node, 32 callers of a healthy procedure ran beside one caller that exhausted the heap, with a new argument each time:

| Healthy calls that committed, and failed | First 20 s | Next 20 s |
|---|---|---|
| Calls in the node | 5,005 and 150 | 27,449 and 0 |
| Every call in the child | 175 and 200 | 2,329 and 143 |

Calls that read 20 MB also ran at a quarter to half of their rate. A process for each procedure would separate them, but needs a JVM's memory for each.

**Cost.** One comparison before each such call. A procedure that asks for a large capacity which it never uses may be repeated in a child.

**Tests.** The `allocate` cases of `SupervisedProcedureTest.stopsACallThatAllocatesTooMuchAndReturnsItsShare`, and two expected failures in that class.
