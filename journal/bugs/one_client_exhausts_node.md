# one_client_exhausts_node

**Found by** a model that listed the manual's caveats.

**How it showed.** One certificate opened all of a node's connections or watches, and the others were refused.

**Cause.** Both limits were first come, first served.

**Fix.** At a limit, the certificate with the most loses its newest connection or watch, as long as it has at least two more than the caller's. The shares so become equal only where they are contested.

**Rejected.** A fixed quota, which would lower the limits of a cluster with one application, and which a few certificates would exhaust anyway.

**Not covered.** Disk space, and the certificates of admins and nodes, which are trusted with everything.

**Cost.** At a limit, one pass over the certificates for each new connection or watch.

**Tests.** `ConnectionSharesTest`, `WatchRegistryTest.certificateWithTheMostWatchesYieldsASlotAtTheLimit`.
