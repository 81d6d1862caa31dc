# The bugs of recoveries that remain

Each has a reason why no rule in a node can end it. Most compare two runs in which the deciding node has the same disk and receives the same messages, but must act differently.
`KnownRecoveryScenarioTest` shows those that a script can reach.

| Bug | Why it remains | What limits it |
|---|---|---|
| `recover_ignores_unreachable_replacement` | Node a1 was replaced while it was down in one run, and merely down in the other. Its disk is the same, and every node that knows better is unreachable. In the second run `recover` must succeed | The command lists the survivors. The replacement keeps its data, and after `select-map` the discarded side saves its commits |
| `lost_map_reverts_procedure_version` | A deployment is acknowledged by a majority while one site is cut off, and that majority is lost. The survivor has the same disk as in a run with no deployment. Waiting for every site would stop deployments in each outage | The commands name the version that remains |
| `both_map_branches_accept_commits` | See [map branches](map-branches.md) | The nodes of the discarded side [save its commits](bugs/detected_rollback_makes_no_saved_copy.md) |
| `starting_node_believes_cluster_copy` | A copy with a peer's disk, key and address sends what that peer would send after a reboot | The node gives up its data only if a majority of each shard answers at those addresses. It deletes nothing if that copy lacks one of its commits |
| `mutual_rollback_leaves_nodes_unlinked` | Two running nodes that have each seen past the other's disk exchange exactly what a node exchanges with a cluster's copy that has taken its peer's address. Restarting on that evidence would undo [that fix](bugs/running_clone_sets_production_aside.md) | A restart of either ends it, and sets no data aside without an intact majority |
| `forced_start_timeout_rebuilds_both_sides` | The forced node cannot know whether a majority that is down has chosen the eviction. Waiting for ever was the stall of seeds 63000798 and 63001585 | It now keeps its data until an intact majority answers without it, and both sides save what the rest lacks. `recover` may still be needed |
| `forced_node_without_majority_blocks_peers` | Its disk has no proof, and the operator has vouched for it against the skipped peers only. The voter that is down now may hold commits that it lacks, so going on is a second decision to lose data | A restart and a second `force-start` |
| `join_without_former_voter_needs_recover` | Until the copy has finished, a commit may be only at the former voter and the other lost source. That is a lost majority, so an operator must accept it | `recover` uses the joiner's copy |
| `scrubber_keeps_leaders_corrupt_rows` | Two replicas differ, and the entries are trimmed. Exchanging the replicas gives a run with the other one corrupt, and the same two checksums. A checksum in the log would need the old value of each overwritten row, and would come from the leader's memory too | Both versions survive, one as a saved copy. Three full sites give a majority |
| `diverged_rows_are_served` | A row that changed before the store computed its checksum is a valid row on that node. Only another site can contradict it, which would make every read a remote one | After the scrubber's rejection, no read and no open transaction gets those rows |
| `fork_of_unequal_logs_goes_unnoticed` | [Exact detection needs unbounded state](unequal-forks.md#logs-of-unequal-length) | A new generation no longer hides the shorter side, and a fork across the start of one is detected |
