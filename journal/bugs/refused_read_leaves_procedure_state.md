# refused_read_leaves_procedure_state

**Found by** the model that fixed [stopped_call_fails_later_calls](stopped_call_fails_later_calls.md), by reading.

**How it showed.** A read threw because the node lacked memory. The procedure had stored a value in a `ThreadLocal` before it, and the worker's next call saw that value.

**Cause.** A refused read discards the jar's classes only in a critical section, and a thread's own state needs no lock.

**Fix.** After a refused read, the thread's next call starts with the initial values of every `ProcedureThreadLocal`, in the node and in a child process. `finally` blocks of the refused call still see the old ones.

**Rejected,** by reasoning. Discarding the classes at every refused read. Those are routine under load, and each discard forces a full garbage collection.

**Not covered.** State that calls share without any lock, which is a data race without this bug too; an object that a call has borrowed from a pool; and an `InheritableThreadLocal`.

**Cost.** One more thread-local read for each use of a jar's `ThreadLocal`.

**Test.** `CallIsolationTest.discardsTheThreadLocalValuesOfACallThatMustWaitForMemory`. It covers the node, and not the child.

## Failed attempt for the remainder

Every refused read discarded the classes and raised the procedure's [reservation](refused_read_ends_child_process.md). The expected failure `discardsTheUnsynchronizedStateOfACallThatMustWaitForMemory` then passed.
But a stateless procedure collapsed under plain load. On one real node of 2 GiB, on a shared machine, 32 callers made small calls, and for 10 s another 12 read 20 MB each:

| In 10 s | Small calls before | During the large ones | Failed requests | Small calls 10 s later |
|---|---|---|---|---|
| Without the attempt, two runs | 27,005; 19,602 | 18,611; 10,235 | 0 | 20,045; 16,102 |
| With it | 14,750 | 174 | 38 | 1,768 |

The small calls wait for whole permits for 15 minutes. That is worse than the bug, so the attempt was undone.

Letting the read wait was not built. The state at risk, such as an object from a pool, is guarded by something that the node cannot see. A call that holds the memory may be waiting for it, and would then get a final `PROCEDURE_TIMEOUT`.
