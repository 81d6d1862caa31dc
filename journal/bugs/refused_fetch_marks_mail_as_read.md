# refused_fetch_marks_mail_as_read, erased_result_refuses_stored_append

**Found by** independent models testing the mail server.

**How it showed.** During an outage, a FETCH answered NO and still set `\Seen`. An APPEND whose result `erase-deleted` had erased before its resend answered `NO [TRYCREATE]`, although it was stored.

**Cause.** The commit of `\Seen` ran outside the command, which did not wait for it after a failed read. An erased result was taken for a deleted group.

**Fix.** NO means no effect. The FETCH always waits for its commit, and answers `BYE` if that is unknown, or has changed a message before a failure. An erased result is an unknown outcome.

**Rejected.** Setting `\Seen` after the messages are sent. The response must have the new flags, so each batch would wait for a commit.

**Not covered.** A FETCH that ends with `BYE` or a lost connection can have marked messages that it has not sent. [The rejected option](interrupted_fetch_marks_unsent_mail.md) has since fixed that.

**Cost.** None.

**Test.** `FolderIdentityTest.fetchThatFailsMarksNoMessage` and `appendWhoseResultIsErasedEndsTheSession`.
