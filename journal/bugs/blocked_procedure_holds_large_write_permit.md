# blocked_procedure_holds_large_write_permit

**Found by** an independent model testing procedures.

**Symptom.** While 20 clients repeated a procedure that sleeps for 0.7 s with an argument of 300 KB, every put of 512 KiB to another group timed out. One broadcast to a slow handler delayed them by seconds.

**Cause.** All large writes shared a few permits, one at a small heap, and a procedure keeps its permit while it blocks. The fix of [procedure_writes_exhaust_heap](procedure_writes_exhaust_heap.md) would have made more procedures take one.

**Fix.** A job that starts with a procedure call, a dead letter's replay or a delivery takes its permit from a queue of its own. Deliveries with no procedure go there too, so that a backlog leaves clients their permits.

**Options.** Releasing the permit of a blocked job would leave its rows on the heap with no bound.

**Remains.** See [slow_procedure_writes_are_serialized](slow_procedure_writes_are_serialized.md), which divides these permits and classifies each call of a job.

**Cost.** Twice as many large writes can be evaluated at once: two at the smallest heap.

**Test.** `LargeWritesTest.proceduresLeaveThePermitsOfOtherLargeWritesFree`.
