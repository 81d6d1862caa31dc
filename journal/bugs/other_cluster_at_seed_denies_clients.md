# other_cluster_at_seed_denies_clients

**Found by** the model that fixed [other_clusters_disk_fails_site_clients](other_clusters_disk_fails_site_clients.md), by reading.

**How it showed.** A running node of another cluster with the same CA, at a member's address, failed the requests of that site's clients with `PERMISSION_DENIED`.

**Cause.** The client took one node's refusal as the cluster's.

**Fix.** The refusal has a flag. The client tries its other nodes, and fails at once only if all of them belong to another cluster.

**Remains.** A new client belongs to the cluster that answers it first, since its configuration names none.

**Failed attempt.** The client held its first requests until a majority of the seeds had named one cluster, or for 1 s, and then chose the most frequent one.
The known bug's test passed, and five of 50 client tests failed: the client contacted nodes that it should skip, and requests with short timeouts ended unsent.
Every new client also connects to every seed, which in a rendered file is every node, and waits the whole second while half of them are down. It was not kept.

**Cost.** After a cluster is replaced by one that lacks some of its addresses, an old client's request fails at its timeout.

**Tests.** `RoutingTest.failsForAnotherClusterOnlyIfEveryNodeBelongsToOne`. `newClientIgnoresTheOnlySeedOfAnotherCluster` is expected to fail.
