# caught_read_limit_commits

**Found by** an independent model testing procedures.

**Symptom.** A procedure counted 70 rows of 1 MiB, skipped the rows whose read threw, and committed a count of 63. With a site down, the same
call ran in a child process and got `LIMIT_EXCEEDED`.

**Cause.** `ProcedureRunner.FailureRecordingReader` remembered every failure of a read except the limit's. In a child process the node does
the read, so the exception never reaches the procedure. A client's transaction is refused after any failed read.

**Fix.** The reader remembers the first exceeded limit, and that replaces whatever the procedure then returns or throws, its own refusal
included: "the row is absent" is as wrong as a count. A cancellation, a restart in a child and a failed store still come first, because they
are not outcomes of the call.

**Ruled out.** The report also lists a caught exception of `putValue` for a value over 1 MiB, a long key or an invalid message. Those checks
look only at the arguments, run before any effect, and are the same code in a client, a node and a child process, so the result cannot depend on
where the call runs. A program may rely on catching one to store the value in another way. The totals, which depend on earlier writes, were
already checked again at the commit.

**Cost.** None.

**Test.** `EvaluatorTest.refusesAProcedureThatCatchesTheReadLimit`.
