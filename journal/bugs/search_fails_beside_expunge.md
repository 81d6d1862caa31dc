# search_fails_beside_expunge

**Found by** an independent model testing the mail server.

**How it showed.** `SEARCH BODY` got `NO` if another session expunged a large message that it was reading. A COPY or MOVE between accounts and a FETCH of `BODYSTRUCTURE` closed the connection in the same race.

**Cause.** `Download` reported a deleted chunk like any I/O failure.

**Fix.** It throws `MessageExpungedException`, and these commands treat the message as one that was expunged before the read. A FETCH that has begun the message's literal cannot: see `fetch_beside_expunge_closes_connection`.

**Cost.** None.

**Test.** `ConcurrentReadTest.commandSkipsALargeMessageThatIsExpungedDuringItsDownload`.
