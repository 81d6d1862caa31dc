# spool_failure_gets_no_bye

**Found by** an independent model that read [the fix for `mbsync`](mbsync_skips_mail_after_unavailable.md).

**How it showed.** Without a usable temporary directory, APPEND and FETCH closed the connection with no response and no warning in the log. An APPEND whose temporary file could not be read got `NO`.

**Cause.** The error passed for one of the socket, or James caught it.

**Fix.** `Spool` throws its own exception, and remembers a failed read. The connection logs it, and sends `BYE [UNAVAILABLE]`. In the middle of a literal it can only close.

**Cost.** None.

**Test.** `SpoolFailureTest`.
