# interrupt_ends_transaction

**Found by** an independent model testing the clients, from a lead of an earlier one.

**How it showed.** With the thread's interrupt flag set, `runTransaction` returned `STALE_POSITION` at its first conflict, after 81 ms of a timeout of 60 s.

**Cause.** The rerun loop and the wait for a permit ended at an interrupt, although the client promises that only the timeout or its close ends a wait.

**Fix.** Both ignore the flag, and leave it set.

**Cost.** A program that relied on the interrupt waits until its timeout.

**Test.** `TransactionTest.rerunsOnAnInterruptedThread`.
