# mail_lists_leak_pins

**Found by** an independent model trying to break the fix of [timed_out_reads_leak_pins](timed_out_reads_leak_pins.md).

**Symptom.** Large mail lists that timed out leaked 1,011 of their connection's 1,024 pins in two minutes, with no fault.

**Cause.** That fix was in `TransactionRunner`. The mail library and the backup create their pins with `executeRead`.

**Fix.** It moved to `Dispatcher`, through which every read passes: after a failed first read that has adopted a pin, and after a failed release, it releases the pin in the background.
A failed release that also has queries is left alone, since its caller may repeat it. Making the release public, as the report suggests, would have left the duty with each caller.

**Cost.** None.

**Test.** `TransactionTest.releasesThePinOfAFailedReadOutsideATransaction`.
