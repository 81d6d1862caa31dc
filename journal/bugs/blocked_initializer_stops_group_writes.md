# blocked_initializer_stops_group_writes

**Found** after the limit for [endless static initializers](blocked_procedure_stops_queue.md), which caused it. The finder was not recorded. No release has it.

**How it showed.** A handler's static initializer blocked and ignored interrupts. From about two minutes on, every write to the message's receiver timed out.

**Cause.** The node then discards the classes, and interrupts their other calls four times a second. The current delivery waits for the class, which no interrupt ends. Each interrupt costs it a little CPU time, so the leader saw neither a stall nor a timeout, and the group's job never ended.

**Fix.** A discarded call gets eight interrupts, and more only once it is cancelled. Its stall then ends the job.

**Cost.** None. Writes to the receiver still wait for up to five procedure timeouts behind each attempt.

**Test.** `EndlessInitializerTest.stopsInterruptingADiscardedCallUntilItIsCancelled`. On a real node, the last four writes of a run of four minutes failed before the fix, and none after it.
