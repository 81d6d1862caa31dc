# refused_read_leaves_procedure_state

**Found by** the model that fixed [stopped_call_fails_later_calls](stopped_call_fails_later_calls.md), by reading.

**How it showed.** A read threw because the node lacked memory. The procedure had stored a value in a `ThreadLocal` before it, and the worker's next call saw that value.

**Cause.** A refused read discards the jar's classes only in a critical section, and a thread's own state needs no lock.

**Fix.** After a refused read, the thread's next call starts with the initial values of every `ProcedureThreadLocal`, in the node and in a child process. `finally` blocks of the refused call still see the old ones.

**Rejected,** by reasoning. Discarding the classes at every refused read. Those are routine under load, and each discard forces a full garbage collection.

**Not covered.** State that calls share without any lock, which is a data race without this bug too; an object that a call has borrowed from a pool; and an `InheritableThreadLocal`.

**Cost.** One more thread-local read for each use of a jar's `ThreadLocal`.

**Test.** `CallIsolationTest.discardsTheThreadLocalValuesOfACallThatMustWaitForMemory`. It covers the node, and not the child.
