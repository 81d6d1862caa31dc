# procedure_stack_overflow_hangs_store

**Found by** an independent model testing procedures.

**Symptom.** After 200 calls of a procedure that recursed through a cycle of rows, the node never made another checkpoint, and its groups refused all writes.

**Cause.** A procedure reads the store on its own stack, so the overflow usually happens inside the store. The call that leaves the store's read gate can overflow
too, and the checkpoint then waits for that reader forever. Cache pins and cursors can leak in the same way, so a guard around the gate alone is not enough.

**Options.**

| Option | Problem |
|---|---|
| Probe the stack by recursion before each read | Compiled frames are tiny, so 64 KiB takes thousands of calls, an estimated 10 us for each read |
| Read on another thread | Two hand-offs for each read |
| **Compare the stack pointer with the stack's end** | Chosen. It needs libc, which the node already calls for its clocks |

**Fix.** `StackReserve` throws `StackOverflowError` before a read if under 256 KiB are left. It gets the pointer from `getcontext`, and the end once for each thread. The
child process does the same before it writes to its connection. Its class is initialized before any procedure runs, since an overflow in a static initializer is permanent.

**Not done here.** A node whose store is stuck for another reason still does not give up its groups.

**Cost.** One cheap system call for each read of a procedure. Reads can recurse about a sixth less deep.

**Test.** `SupervisedProcedureTest.stackOverflowsOutsideTheStore`.
