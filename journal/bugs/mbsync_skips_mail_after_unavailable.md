# mbsync_skips_mail_after_unavailable

**Found by** an independent model testing the mail server with real mail programs.

**How it showed.** An account was unavailable for 15 s during a sync. `mbsync` 1.4.4 exited with 0, and no later run fetched the 1 to 3 messages that it had asked for meanwhile. Uploads were lost in the same way.

**Cause.** The server did what its manual said, and answered `NO [UNAVAILABLE]`. `mbsync` takes any `NO` to a FETCH or an APPEND as a fault of that message, and goes on past its UID. It recovers fully from a closed connection.

**Fix.** Those two commands get `BYE [UNAVAILABLE]`. The others keep `NO`, and with it their session.

**Cost.** A mail program must connect again after an outage that met one of those commands.

**Tests.** `FolderIdentityTest.fetchThatFailsMarksNoMessage` and `CommandFailureTest.failedUploadIsReportedAsUnavailable`, which used to require the `NO`.
