# interrupted_fetch_leaks_connection

**Found by** an independent model that read the mail server against its libraries and RFCs.

**How it showed.** Each client that disconnected during a FETCH left its thread and 6 MB. A heap of 256 MiB was exhausted after 38.

**Cause.** The responder threw inside James's `FetchSubscriber.onNext`, which then never completed.

**Fix.** `runJamesProcessor` waits for the command or for the responder's first exception. That covers a failed read inside a literal too.

**Rejected.** Swallowing the exception. James would have read all remaining messages, and marked those of a shared folder as seen.

**Cost.** None.

**Test.** `ResponseEncodingTest.endsTheThreadOfAClientThatDisconnectsDuringAFetch`.
