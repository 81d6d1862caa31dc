# repeated_call_exceeds_read_limit

**Found by** an independent model reading the queue code. It was not shown on real processes.

**Cause.** When a child process exits, its calls are repeated with the same meter, so a call that reads over 32 MiB passed the limit of 64 MiB and was refused for good.

**Fix.** Each attempt in a child starts the count again. The node holds none of the earlier attempt's rows.

**Cost.** None.

**Test.** `SupervisedProcedureTest.countsOnlyTheReadsOfTheLastAttemptInAChildProcess`.
