# other_clusters_disk_fails_site_clients

**Found by** an independent model testing an operator's mistakes.

**Symptom.** One node started on a disk of an earlier cluster. Its site's running clients got `PERMISSION_DENIED`, new ones bound themselves to the earlier cluster for good, and `status` sometimes described that one.

**Cause.** A node published the map on its disk before any peer had accepted it.

**Fix.** A node that is not running reports map version 0 to clients, and answers `UNAVAILABLE` to another cluster's batch. That also helps clients of earlier releases. `AdminClient` asks each seed twice,
once with `requires_running_node`, and takes a starting node's map only if no running node answers, since `status` must work while all are starting.

The first attempt read that field from the undecoded stream in the handler, and always saw an empty request: gRPC closes a unary call's stream before it calls the handler.

**Remains.** A running node of another cluster with the same CA, at a seed's address, still denies the requests. The client cannot tell which of the two clusters is meant.

**Cost.** With no running seed, an admin command waits for the unreachable ones.

**Tests.** `ClientStreamTest.nodeThatIsNotRunningNeitherOffersItsMapNorDeniesAnotherCluster` and `adminClientPrefersTheMapOfARunningNode`.
