# interrupted_fetch_marks_unsent_mail

**Found by** a model that fixed [refused_fetch_marks_mail_as_read](refused_fetch_marks_mail_as_read.md).

**How it showed.** `FETCH 1:* BODY[]` lost its connection, and all messages had `\Seen`. A program that fetches unseen mail then never got them.

**Cause.** The commit ran beside the reads, to save a round trip and to have the new flags for the responses.

**Fix.** The commit follows the flush of the last response. Each response already has `\Seen`, so a failed commit ends the session instead of answering NO.
With CONDSTORE, the flags follow in responses of their own, because only the commit allocates their MODSEQ. A FETCH of messages that are all seen commits nothing.

**Limit.** Bytes that the kernel has accepted can still be lost. IMAP has no acknowledgement of a response, so no server can know that. `BODY.PEEK` and a STORE avoid it.

**Cost.** The OK comes one commit after the reads instead of beside them: 3.2 WAN round trips instead of 2.2 at another full site, 4.4 at a witness, and the same at the home. The messages themselves no longer wait for a commit.

**Test.** `CommandFailureTest.fetchThatLosesItsConnectionMarksNoMessage` and `FolderIdentityTest.fetchThatFailsMarksNoMessage`.
