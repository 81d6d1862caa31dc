# blocking_readers_escalate_to_whole_permit

A gap in the fix of [slow_procedure_writes_are_serialized](slow_procedure_writes_are_serialized.md).

**Found by** an independent model testing procedures.

**Symptom.** 24 groups repeated a procedure that scans 1 MB and sleeps for 0.7 s. 124 calls committed in 30 s, against 681 with the same bytes as an argument, and half of another group's mail deliveries of 300 KB timed out.

**Cause.** A scan is first refused just past 256 KiB, so each call waited for two units. The queue granted all units to such calls, and none could grow. Each then waited for a whole permit, although it needed 4 of its 64 units, and they ran one at a time.

**Fix.** A call that is refused again waits for twice the refused size.

**Failed attempt.** That alone failed the test of [partial_permits_bypass_tail_budget](partial_permits_bypass_tail_budget.md): three tails of 3 MB instead of two. A job that starts with all its units skips the second check of the tails,
and several doubled calls now start together. So a call that has outgrown a permit keeps that check for its next run.

**Cost.** A procedure that keeps outgrowing its units under contention may run up to six more times.

**Test.** `WriteMemoryScenarioTest.slowProceduresThatOutgrowTheirPermitsStillRunConcurrently`: 16.6 s before, against a bound of 4 s.
