# caught_read_limit_commits

**Found by** an independent model testing procedures.

**Symptom.** A procedure counted 70 rows of 1 MiB, skipped the rows whose read threw, and committed a count of 63. With a site down, the same
call ran in a child process and got `LIMIT_EXCEEDED`.

**Cause.** `ProcedureRunner.FailureRecordingReader` remembered every failure of a read except the limit's. In a child process the node does
the read, so the exception never reaches the procedure. A client's transaction is refused after any failed read.

**Fix.** The reader remembers the first exceeded limit, and that replaces whatever the procedure then returns or throws, its own refusal
included: "the row is absent" is as wrong as a count. A cancellation, a restart in a child and a failed store still come first, because they
are not outcomes of the call.

**The same kind, and a wrong guess.** A function that caught the exception for a value over 1 MiB committed without that put. That was first ruled
out, because the check is the same code in a client, a node and a child, and has no effect before it throws. But `runTransaction` documents an exceeded limit as a refusal,
and a second independent model, testing the client, reported the partial commit too. `BufferedTransaction` now keeps the first exceeded limit of any argument, and `getWrites` throws it.

**Cost.** A program that caught such an exception to store the value in another way must check the size first.

**Tests.** `EvaluatorTest.refusesAProcedureThatCatchesTheReadLimit`, `BufferedTransactionTest.staysFailedAfterACaughtLimitOfOneValue`.
