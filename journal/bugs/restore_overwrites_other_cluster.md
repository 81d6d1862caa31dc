# restore_overwrites_other_cluster

**Found by** an independent model testing the operator's tools.

**How it showed.** A dead member's address served a node of another cluster with the same CA. With seeds of only the first cluster, `restore --all --other-groups delete` emptied every group of the second and exited with 0.
`backup create` backed up the second, `erase-deleted` ran on it, and `status` described it.

**Cause.** Admin calls go to the addresses of the shard map, and named no cluster. The commands then adopted any map in an answer.

**Fix.** One rule, in `AdminClient`, which every command and the nodes' own backup tasks use. The first map from the seeds fixes the cluster. Each later call has its id in the header `kopra-cluster-id`, and a node of
another cluster refuses the call before it executes it. A map or a status with another id counts as no answer, which also covers nodes of 0.6.0, except that those have then executed the call.

**Rejected.** Comparing the ids in each command, as the report's list of places suggested. A `ChangeMembership` commits before its answer can be compared.

**Cost.** A console must be restarted after its cluster has been replaced by a new one. A seed that leads to the other cluster is still `other_cluster_at_seed_denies_clients`.

**Test.** `OtherClusterTest`.
