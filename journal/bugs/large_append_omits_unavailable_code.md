# large_append_omits_unavailable_code, imap_refusal_follows_commit

**Found by** independent models that cut the link between a mail server and its nodes.

**How it showed.** A large APPEND in an outage got NO without `[UNAVAILABLE]`. A CREATE in a shared folder, an UNSUBSCRIBE and a COPY between accounts could get NO after their effect.

**Cause.** James catches a failure and answers NO. The server replaces that answer from the command's recorded failure, which an upload did not record. Nothing checked for an earlier commit.

**Fix.** An upload records its failure. A failure inside James after a commit in the same account ends the session. CREATE is now one commit without a later read, and [a COPY shows its copies at once](failed_transfer_undo_loses_message.md).

**Cost.** None.

**Test.** `CommandFailureTest.failedUploadIsReportedAsUnavailable` and `unsubscribeThatFailsAfterItsCommitIsNotRefused`.
