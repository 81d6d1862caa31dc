# fast_clock_dead_letters_deferred_message

**Found by** an independent model testing the core under wrong clocks.

**How it showed.** One node's wall clock stepped forward by two hours. Its deferred messages became dead letters at an age of 23 s, and later ones overtook them.

**Cause.** The [hour of deferral](message_becomes_dead_letter_after_temporary_failure.md) was measured by the wall clock of the sender's leader alone.

**Fix.** It ends by the time of a majority, as timers do. A message's creation time is no earlier than that time either, which covers a clock that was behind.

**Rejected.** Also limiting the creation time from above. The last confirmed time is old after a pause, so a correct clock would have shortened a deferral. A clock that is ahead at the enqueue therefore prolongs one.

**Cost.** None.

**Test.** `OutboxDispatcherTest.wrongClocksOfTheLeaderEndNoDeferral`.
