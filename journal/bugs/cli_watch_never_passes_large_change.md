# cli_watch_never_passes_large_change

**Found by** an independent model testing the clients.

**Symptom.** On a link of 2 MB/s, `kopra watch --timeout 90` fetched one commit of 15 MB again and again, and printed nothing.

**Cause.** The command polls for at most 5 s, and a later response was discarded. [The fix of `Watch`](watch_never_recovers_behind_large_change.md) missed it, because the command has its own loop, in which slow output delays the next poll.

**Fix.** `pollChanges` can take a transfer time apart from its timeout. The command passes the rest of its `--timeout`.

**Cost.** One more overload in the asynchronous client.

**Test.** `WatchTest.pollAcceptsALateResponseWithinItsTransferTime` covers the client. The command was checked on real processes, where it now prints the commit.
