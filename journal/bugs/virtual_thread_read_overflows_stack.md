# virtual_thread_read_overflows_stack

**Found by** an independent model testing the fix of [procedure_stack_overflow_hangs_store](procedure_stack_overflow_hangs_store.md).

**Symptom.** A procedure that reads on a virtual thread got a false `StackOverflowError` in 15 of 20 calls in a child process.

**Cause.** `StackReserve` kept the bounds of a thread's first stack, and a virtual thread moves between carriers.

**Fix.** It reads the bounds again whenever the stack pointer is outside them.

**Test.** `StackReserveTest`.
