# scheduled_mail_is_never_sent

**Found by** an independent model testing the mail application.

**How it showed.** `mail.schedule` accepted a mail with one receiver outside the certificate's prefix. At the due time its handler became a dead letter, and no receiver got the mail.

**Cause.** The timer goes to the sender's own group, so the commit named no other receiver. A procedure cannot ask for its caller's permissions.

**Fix.** The leader now checks the receivers of every timer that a transaction has scheduled, also of one that it has replaced or cancelled since. `TimerBuffer` keeps each such receiver once, in a schedule that the key's net change overwrites.
`scheduleMail` first schedules a timer with the mail's receivers, and then replaces it. No format changes: `Writes` could always carry several changes of one key, so a leader of 0.6.0 checks them too.

The same kind: an account with messages in 1,000 folders and none in `SENT` failed at the due time, and one with an empty `INBOX` at each delivery. The limit no longer applies to those two folders.

**Rejected.**
- A method of `Transaction` that checks a receiver. In a client's transaction it needs a new field of `Writes`, which older nodes refuse, and in a child process a new message.
- A second, lasting timer with the receivers. It would be listed, and resumed after restores.
- Sending to the permitted receivers only. The user would not learn of the others.

**Not repaired.** A mail that 0.6.0 has accepted still becomes a dead letter of its sender. Its row stays until it is cancelled.

**Cost.** Replaced receivers count toward the transaction's 10,000 messages, so a scheduled mail can have 9,999 receivers.

**Tests.** `TimerEditorTest.receiversOfAReplacedTimerAreChecked`, `MailTimersTest.commitOfAScheduledMailNamesItsReceiverForThePermissionCheck` and `MailboxTest.sendsMailAtTheFolderLimit`.
