# named_id_refusal_not_remembered

**Found by** an independent model testing the gRPC interface.

**Symptom.** A conditional write with a named id and no `is_resend` got `CONDITION_FAILED`. After another write had made the condition
true, its repeat committed. The manual says that a group answers every repeat of a name with the first result.

**Cause.** `Evaluator.decideCommit` skips the log for an outcome that changes nothing, unless `is_resend` is set. That is right for a
generated id: its sender repeats it only while it has no answer. A name is repeated also after an answer, by a caller that has crashed and
forgotten it. The Java client sets `is_resend` on every caller's id, and so did the helper of the unit tests, so no test sent the first copy as
the protocol specifies.

**Fix.** `Evaluator.mayHaveOtherCopy` is true for a resend and for every named id. It replaces both uses of the flag that decide whether to
append. That also covers a procedure that refuses, throws or writes nothing, and the stale commit that must first spread a position jump.
The third use, the early expiry of old ids, never sees a name. `CrashSuspicion` keeps the flag: there it means "may have run before".

**Cost.** Such a first copy now takes a log position and a round trip, as it always did from the Java client. Outcomes that an earlier
release did not record cannot be recovered.

**Test.** `EvaluatorTest.repeatsTheFirstOutcomeOfANamedIdWhoseFirstCopyWroteNothing`.
