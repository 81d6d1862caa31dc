# dead_letters_keep_deleted_senders_data

Also `erasure_keeps_value_in_dead_letter_error`.

**Found by** independent models that read the journal and tested erasure.

**How it showed.** `erase-deleted` succeeded while a deleted value stayed in a dead letter: in the message of a deleted sender, or in a handler's error that quoted a row.

**Cause.** The erasure visited only the dead letters of deleted receivers, compared them with the sender's present state, and never changed their errors.

**Fix.**

- The pass over transaction records goes on through the dead letters, and replaces each error's text.
- A dead letter stores its message's position at the sender (cluster version 3). So a sender that is written again after its deletion is still recognized. A restore of the sender cancels that, which the first version forgot.
- If a live receiver has such a letter, the command finishes its pass and then fails with up to 20 receivers.

A tester then showed that the [deferral of messages](message_becomes_dead_letter_after_temporary_failure.md) hid the value in the deleted sender's outbox instead (`erasure_skips_deferred_message`).
So the pass also waits two leases for such a message, and then names the sender. A message that becomes a dead letter during the pass, at a receiver that has been visited, is still missed.

**Rejected.** Discarding the live receiver's letter, which the first test of this bug expected. It is an acknowledged message, and would be the receiver's own row had its handler succeeded. The operator decides.

**What remains.** A letter from before version 3, or a restored one, has no position, so it is found only while its sender is deleted.

**Cost.** The erasure reads every dead letter, and asks each sender once for a page.

**Tests.** `DeadLetterErasureTest`, and the three erasure cases of `DeadLetterScenarioTest`.
