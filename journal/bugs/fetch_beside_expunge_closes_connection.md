# fetch_beside_expunge_closes_connection

**Found by** the model that fixed `search_fails_beside_expunge`.

**How it showed.** If another session expunges a large message while a FETCH sends it, the connection closes inside the literal. The client gets no wrong byte, and learns of the expunge when it reconnects.

**Cause.** The literal's length is sent before its chunks are read, and a download holds no pin.

**Fix.** None, and none was built. A complete download before the response would close the race, but the client would receive nothing for its duration. A client with an inactivity timeout could then never fetch a large message over a slow link between sites.

**Test.** `ConcurrentReadTest.fetchSkipsALargeBodyThatIsExpungedDuringItsDownload`, as a known bug.
