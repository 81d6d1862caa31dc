# blocked_procedure_stops_queue

**Found by** an independent model that read the manual's caveats.

**How it showed.** After 128 calls had blocked on a monitor, the node refused their procedure as `OVERLOADED` until it restarted, although the quarantine would have run it in a child.

**Cause.** A call that ignored its interrupts kept its permit for good.

**Fix.** When the node declares a call unstoppable, it releases the permit. While any such call remains, new calls of the procedure run in a child, also after the quarantine's hour. So a version leaks at most 128 threads for each procedure.

**Static initializers** were never interrupted, so one that never returned kept its thread, and blocked each call that needed its class. Two minutes after its call's cancellation, an initializer of the jar is now stopped like other code,
since its class is discarded anyway. A child process has the same limit. The test is `EndlessInitializerTest`, with a limit of 0; it was not run on real processes.

**What remains.** An initializer of the JDK or of the node is never stopped, because its class would stay unusable.

**Cost.** None for other calls.

**Test.** `SupervisedProcedureTest.runsCallsInAChildProcessWhileTheMostCallsNeverReturn`.
