# blocked_procedure_stops_queue

**Found by** an independent model that read the manual's caveats.

**How it showed.** After 128 calls had blocked on a monitor, the node refused their procedure as `OVERLOADED` until it restarted, although the quarantine would have run it in a child.

**Cause.** A call that ignored its interrupts kept its permit for good.

**Fix.** When the node declares a call unstoppable, it releases the permit. While any such call remains, new calls of the procedure run in a child, also after the quarantine's hour. So a version leaks at most 128 threads for each procedure.

**What remains.** A static initializer is never interrupted, so one that never returns in the node is not declared unstoppable.

**Cost.** None for other calls.

**Test.** `SupervisedProcedureTest.runsCallsInAChildProcessWhileTheMostCallsNeverReturn`.
