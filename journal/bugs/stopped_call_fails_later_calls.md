# stopped_call_fails_later_calls

**Found by** an independent model testing procedures.

**How it showed.** A procedure filled a map at its first call, with 160 MB of garbage. The node stopped that call and repeated it in a child process. Later calls in the
node committed results from a map with 21,072 of its 40,000 entries. With a `FutureTask`, or inside Kotlin's reflection, they all failed with the stored error.

**Cause.** The node threw an `Error` into the jar's code at any loop, where Java code expects none, and then went on using the jar's objects.

**Fix.** `ProcedureInstances` are marked as discarded before the node throws into them or interrupts a call in them. Every call checks that mark when it ends, so a call that
ran at the same time starts again too. `ProcedureLoader` loads the jars again in the background, and calls run in the child meanwhile. A child never throws for a stop: it exits.

Discarding is expensive, so the node now stops fewer calls.
- A cancelled call, as at a leader change, keeps its snapshot and gets one more second of its own time. Most end by then. A call that is running in a child is served until it ends.
- The garbage of loading and initializing classes is not counted.
- Past a quarter of the heap, only calls of at least the mean size stop. An array that is refused no longer counts against other calls.

**A wrong first version** gave that grace period also to a call that was still waiting for a child. It then ran for nothing, while its retry stalled behind it and was cancelled in turn. No timeout of such a
call is counted, so a slow message never became a dead letter. `SupervisedProcedureTest.doesNotRepeatACancelledCallWhoseChildProcessHasExited` covers that.

**Rejected.**
- Repeating a call that fails with another call's error. It does nothing for the half-filled map, which throws nothing.
- Loading again at once, in the next call. A procedure that is stopped in each call would load its libraries in each call. The delay doubles from 1 s to 5 minutes.
- Discarding at every `LargeJobException`. A read throws that whenever the permits for large jobs are taken, which is routine under load. Each refusal would restart the
  calls that hold the permits, and end the child, so that none would finish. This was reasoned and not built.

**Not covered.** A read is a place where the API says that an exception may come. So a refused read discards the state only inside a critical section (`CriticalSections`): under a
monitor or a `Lock`, in a static initializer, or below a frame of `java.util.concurrent`. Shared state that a procedure changes between reads without any of those is not protected. It is also a
data race between calls. State that a jar keeps in the JDK, such as a system property, outlives its class loader.

**It caused two regressions:** [reloaded_jar_fails_later_calls](reloaded_jar_fails_later_calls.md) and [refused_read_ends_child_process](refused_read_ends_child_process.md).

**Cost.** After a stop, the version's calls run in a child for at least a second, and then in cold code. A call that has timed out uses a second more. Constructors and static
initializers run again. A cancelled call can hold its snapshot for two minutes while it loads classes.

**Tests.** `CallIsolationTest`: the tests whose names start with `discardsTheState`, `keepsTheState`, `letsAShort`, `restartsACall`, `childProcessExits` and `stopsTheLargeCall`.
