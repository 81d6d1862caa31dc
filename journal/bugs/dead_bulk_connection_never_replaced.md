# dead_bulk_connection_never_replaced

**Found by** an independent model testing the clients through a proxy.

**Symptom.** One TCP connection stopped passing bytes. Every upload of the client then failed, for as long as it kept trying.

**Cause.** The failure detector watched only the main connection. The one for large requests was closed only when idle.

**Fix.** While that connection has requests, it is probed after 1 s of silence and closed after 5 s. A probe waits behind a large frame, so this depends on the node's keepalives
([slow_uplink_never_sends_medium_write](slow_uplink_never_sends_medium_write.md)).

**Cost.** Against a node of 0.2.0, which sends none, a request that takes over 5 s to transmit would fail. Upgrade the nodes first.

**Test.** `RoutingTest.leavesADeadConnectionForLargeRequests`.
