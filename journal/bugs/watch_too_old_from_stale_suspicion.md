# watch_too_old_from_stale_suspicion

**Found by** an independent model testing the Java client.

**Symptom.** A watch ended with `POSITION_TOO_OLD` although another site was reachable and retained the change.

**Cause.** A client reconnects to remote nodes only when its own fails, so a suspicion from an outage long ago was still in force. A watch reports at once that no site can serve it,
and did not wait for the connections that it had just started.

**Fix.** Each suspicion has a time. A watch waits while some node's is older than the watch's own first failure. The first version compared with the start of the poll, which can be 30 s earlier.
A site that answers `UNAVAILABLE` or `NO_MAJORITY` during the request still counts as unable to serve it.

**Cost.** A listener hears of an outage up to 1.7 s later.

**Test.** `WatchTest.asksASiteThatFailedOnlyBeforeTheWatch`.
