# child_process_times_out_healthy_handler

**Found by** an independent model testing procedures during an outage.

**Symptom.** After one of three sites failed, messages whose handlers take a fraction of the timeout in the node became dead letters.

**Cause and fix.** Those calls run in a child process, which differed from the node by more than its factor of two.

| Difference | Fix |
|---|---|
| The child exited at a timeout, so a long static initializer started again in each new one | No call is charged while one runs. A call that it delays past the timeout gets `OVERLOADED`, and the process stays, for up to two minutes |
| It had no optimizing compiler, and so no SHA intrinsics: ten times slower | It has one |
| Each key of a multi-get was a round trip | One for every 1,000 keys |
| The node charged its own time for those reads, against the undoubled timeout | Only the child times an isolated call. The node still notices a stall |

The first version of the first fix answered `OVERLOADED` at a timeout if any initializer had been seen during the call. A cold JVM is often in one of the JDK's, so a call that
really spins would sometimes not have timed out. Skipping only those ticks has no such effect.

**Remains.** A single get is still a round trip, so a procedure with tens of thousands of separate gets can be over twice as slow in a child.

**Cost.** A child's compiler uses more CPU time during a failover.

**Tests.** `ChildProcessTest.keepsTheProcessInWhichAStaticInitializerOutlastsTheTimeout`, `SupervisedProcedureTest.leavesTheTimeoutOfAnIsolatedCallToItsChildProcess`,
`EvaluationTimerTest.neverTimesOutWhileItsTimeoutIsDisabled`. The compiler's effect depends on the machine's speed, and has no test.
