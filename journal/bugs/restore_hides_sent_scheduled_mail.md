# restore_hides_sent_scheduled_mail

**Found by** an independent model testing timers and restores.

**How it showed.** After the restore of an account, a scheduled mail had its row and no timer. Cancelling it succeeded, although it had been sent.

**Cause.** A firing moves the timer to the outbox, and the restore of one group omits the outbox. A backup between the firing and the call lost the timer.

**Fix.** From cluster version 3, a timer's message names the timer. An export converts each such message back into a timer row, and a group's restore adds those as suspended.
The export omits the group itself as a receiver if its marks cover the message, since an applied message stays in the outbox until a cleanup. A timer that has the same key at the cut wins.
A restore of the cluster keeps the message, with its timer's name.

**Failed attempt.** A tester found `restored_timer_repeats_queued_call`: the restore keeps the live outbox, so a deferred call was both queued and restored, and was applied twice.
A timer that fired after the backup always had that fault. Now the last chunk searches the first 8 MiB of the outbox, and drops each staged timer whose call is there, unless the group has applied it.
Deciding that for the whole timer left `restored_timer_repeats_call_of_other_receiver`, so it is decided for each receiver.
Checking at each timer's own chunk was rejected, because the call can be applied before the switch.

**Rejected.** Refusing each cancellation of a mail without a timer. That state is also the ordinary one while the call is on its way, and it would leave other applications' timers lost.

**Not covered.** A message that was enqueued below version 3 names no timer, so the backups of 0.6.0 cannot be repaired.

**Cost.** The key and the group's id in each fired message, and up to three reads for each in an export.

**Test.** `TimerEditorTest.groupRestoreSuspendsTheFiredTimersWhoseCallsItOmits` and the two tests that end in `WhoseCallIsStillQueued`.
