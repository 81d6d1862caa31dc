# repeat_of_writeless_commit_executes_again

Fixed in 0.6.0 by [hidden entries](../hidden-entries.md). The first fix, below, caused a worse bug.

**Found by** an independent model testing the clients.

**Symptom.** `contact.delete` of an absent contact is committed, with a generated id. The contact is then saved, and the caller repeats the first call with its id. It executes again and deletes the contact.

**Cause.** A first copy that writes nothing is answered like a read, and leaves no record. A copy with `is_resend` or a [named id](named_id_refusal_not_remembered.md) does leave one. So an id still writes at most once,
and a caller that repeats only unknown outcomes sees one result. The bug needs a repeat after the answer.

**Attempt.** `Evaluator.decideCommit` appended a record for every successful commit of a user's group. The tester's script passed, and so did the core's tests and all 519 scenario tests. But a record takes a position. On real processes:

| Program | Without the record | With it |
|---|---|---|
| Watches positions, and calls a procedure that writes nothing after each change | Calls it once | Wakes itself with each call; stopped after 8 rounds |
| Calls such a procedure on an absent group | The group stays absent | Creates the group |

Both follow the manual of 0.2.0, which says that such a transaction reports the position that it read. A loop in plain use is worse than the repeat, so the change was undone.
A record in the leader's memory would take no position, but would not survive an election, which the promise requires.

**Tests.** `EvaluatorTest.repeatsTheFirstOutcomeOfAGeneratedIdWhoseFirstCopyWroteNothing` fails without the fix. No test had noticed what the attempt broke, so `procedureThatWritesNothingTakesNoPosition` is new.
