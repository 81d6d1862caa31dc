# first_call_times_out_loading_classes, child_never_finishes_loading_classes

**Found by** an independent model testing procedures with common libraries.

**How it showed.** A first call got `PROCEDURE_TIMEOUT` while its libraries loaded. A child process exits at a timeout, so there each attempt started from nothing, and messages became dead letters.

**Cause.** A call was charged for all CPU time of its thread. Only a blocked thread was checked for class loading.

**Fix.** The class loader and the instrumented static initializers report to their thread's `ClassLoadingActivity`. A tick in which the thread defined or initialized a class is not charged. A jar has
finitely many classes, so a call that spins still times out. A call that loads for five timeouts gets `OVERLOADED` and runs on, so the retry finds its classes.
No call is charged for a wait while another thread loads classes, which may be under the lock of a lazy initialization.

A child used to abort such a call, and the node then closed its connection. A child now exits in that case ([why](stopped_call_fails_later_calls.md)). So it sends no event instead, and the node sees a stall.
The manifest of a jar is read once for each package, and not for each class.

**Rejected.**
- Subtracting the CPU time inside the class loader. The JVM verifies and links a class later, outside it.
- Answering `OVERLOADED` to any call that has loaded a class and timed out. The stop would discard the classes, so it would never end.
- Reading the worker's stack from the event loop. That waits until the worker has a processor.

**Cost.** A slow first call holds its group for up to five timeouts instead of one, or two in a child. A call that spins can get one more tick.

**Tests.** `EvaluationTimerTest.chargesNoTickInWhichAClassWasLoaded` and `reportsALongStaticInitializerAsAStall`; `CallIsolationTest.chargesNoCallForTheGarbageOrTheTimeOfAStaticInitializer` and
`timesACallAgainAfterAStaticInitializerHasThrown`; `SystemThreadClockTest.waitIsNotTheJobsWhileAnotherThreadInitializesAClass`.
