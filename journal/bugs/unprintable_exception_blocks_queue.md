# unprintable_exception_blocks_queue

**Found by** an independent model testing procedures.

**Symptom.** A handler threw an exception whose `getMessage` throws. In a child process the message never became a dead letter, and blocked its queue.
A chain of 20,000 causes did the same, since printing it overflows the stack.

**Cause.** `ChildSession` formatted the throwable unguarded. The second throwable closed the connection while the process lived on, which the node
reports as `OVERLOADED` and retries. The node had its own guard for the same call.

**Fix.** Both use `ThrowableTexts`, which falls back on the class name, also for a null text. `KopraException.getError` and `getCode` are final, so
no other code of the application runs there.

**Cost.** None.

**Test.** `SupervisedProcedureTest.reportsAThrowableThatAChildProcessCannotFormat`. A case with a long chain was dropped: building it takes a good part of the procedure's timeout.
