# client_never_returns_to_seeds

**Found by** an independent model testing the Java client.

**Symptom.** While a client was idle, all three nodes of a group were decommissioned. It then failed forever, although its seeds listed running nodes.

**Cause.** After its first shard map, a client tried only the nodes that the map names for the shard, and learned a newer map only from those.

**Fix.** If every node of a route is suspected, or answers without a shard map as a removed node that still runs does, `Router.listCandidates` adds eight of the seeds and members. They
change every 2 s. Adding all of them would make every client connect to every node during an outage.

**Cost.** Up to eight more connection attempts while a client reaches none of a shard's nodes.

**Test.** `RoutingTest.returnsToItsSeedsWhenEveryNodeOfARouteHasBeenRemoved`, with stopped and with running nodes.
