# suspected_site_delays_every_write

**Found by** an independent model testing the core protocol.

**How it showed.** With round trips of 1.8 s to one site, every commit of its groups took 1.8 s, against 0.05 s when it was cut off.

**Cause.** Its peers went on granting it leases, which arrived too late to be used. Each commit waited for its vote or for the end of the latest grant.

**Fix.** A node grants no lease to a peer that it suspects and whose heartbeat replies are missing or too late. A missing grant only sends reads to a majority.

**Rejected.** No grant to any suspected peer: one with a stuck store still serves reads. Having the holder decline: the grantors should not depend on the slow node's view.

**Cost.** A returning node gets its first grant up to one heartbeat later.

**Test.** `OutageProgressScenarioTest.suspectedSiteWithSlowLinksDelaysWritesOnlyOnce`.
