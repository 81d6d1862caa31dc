# recursive_allocation_ends_node

Fixed at the second attempt. Release 0.4.0 has the bug too.

**Found by** an independent model testing [the check of arrays](two_dimensional_array_ends_node.md).

**Symptom.** A procedure that built a tree with `new long[8000]` in each leaf ended its node with `OutOfMemoryError`. The resend ran in a child process and was refused.

**Cause.** Small allocations are left to the checks at backward branches, and a recursion has none.

**Attempt,** in 9077acc4: each small array counted as an iteration. The script passed, and the next tester found two new bugs.

- After a timeout, the varargs array in `finally { String.format(...); LOCK.unlock(); }` stopped the call again, so the lock leaked. 9 of 12 later calls timed out.
- A stopped call's static initializer took a stack trace for each small matrix: 17 s instead of 1.5 s.

The first breaks procedures that follow the manual, which is worse than one node's exit for a faulty one. A check at each method entry would have the same effect.

**Fix.** Each method that calls another now starts with a check, which measures the allocations at each of a call's first 64 entries and then at every 16th to 30th. It differs from the attempt in three ways:

- It never stops a call for a timeout.
- It throws only in a method that is on the stack twice. A helper that releases a lock is not, so `finally` blocks finish. A recursion in one is treated like a loop in one.
- It looks at the stack once for each 512 KiB that the call allocates beyond its limit, so a static initializer pays for few stack traces.

The interval varies, because a fixed one can fall on the same helper of a regular recursion every time. The cost, a thread-local read for each method of a procedure jar, was not measured.
A callback that the JDK calls in a loop, as in `Stream.generate`, is not recursive, so that fix did not stop it.

**Tests.** `SupervisedProcedureTest.stopsARecursionThatAllocatesTooManySmallArrays` and `stopsARecursionThatAllocatesTooManyObjects`, which failed before the fix.

## Callbacks (`procedure_ends_node`)

A stop now [discards the version's classes](stopped_call_fails_later_calls.md), so a lock that it leaks harms no later call, and the first two restrictions lost their reason.
A stopped call now throws at the entry of any method, lambdas included, once it has allocated a further 512 KiB or entered 65,536 methods. `finally` blocks get that allowance again after each throw.
This stops `Stream.generate` with a callback of the jar, for memory and for a timeout. The tests are the cases `allocate-in-callback` and `spin-in-callback` of `SupervisedProcedureTest`.

The first version checked only lambdas and methods that call or allocate. A tester ended a node with a reference to a getter in `Stream.iterate` (`method_reference_escapes_call_limits`), so every method has the check now.

**Still open:** the threads of a parallel stream, which belong to no call, and code that never enters the jar, such as `"x".repeat(1 << 30)`, reflection or native code. No check can run there. Surviving the `OutOfMemoryError` is unsafe, because any thread of the node can get it instead.
The one complete fix runs every call of a jar in a child process, [at this cost](../procedure-isolation.md).
