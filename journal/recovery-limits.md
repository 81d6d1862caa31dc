# The bugs of recoveries that remain

Most arguments compare two runs in which the deciding node has the same disk and receives the same messages, but must act differently.
A second model checked them. Several had overlooked a third node's knowledge, or that the node need not decide yet, and those bugs are now fixed in whole or in part:

- [lost_map_reverts_procedure_version](bugs/lost_map_reverts_procedure_version.md)
- [mutual_rollback_leaves_nodes_unlinked](bugs/mutual_rollback_leaves_nodes_unlinked.md)
- [forced_start_timeout_rebuilds_both_sides](bugs/forced_start_timeout_rebuilds_both_sides.md)
- [forced_node_without_majority_blocks_peers](bugs/forced_node_without_majority_blocks_peers.md)
- [fork_of_unequal_logs_goes_unnoticed](bugs/fork_of_unequal_logs_goes_unnoticed.md)

## No fix is possible

| Bug | The two runs | What limits it |
|---|---|---|
| `recover_ignores_unreachable_replacement` | Node a1 was replaced while it was down in one run, and merely down in the other. Its disk is the same, and every node that knows better is unreachable. In the second run `recover` must succeed | The command lists the survivors. The replacement keeps its data, and after `select-map` the discarded side saves its commits |
| `both_map_branches_accept_commits` | See [map branches](map-branches.md) | The nodes of the discarded side [save its commits](bugs/detected_rollback_makes_no_saved_copy.md) |
| `starting_node_believes_cluster_copy` | The whole cluster reboots and removes a stopped node, or a copy of its disks does so at its addresses. The node gets the same frames, and must delete its data only in the first run | It gives up its data only if a majority of each shard answers at those addresses. It deletes nothing if that copy lacks one of its commits |
| `join_without_former_voter_needs_recover` | The former voter and C commit a write that neither B nor the joiner hears of, or they do not. Both then start empty. B and the joiner have the same disks and messages. Going on is right in the second run. In the first it loses a commit, although the two disks may only be unmounted | `recover` uses the joiner's copy |
| `recovery_loses_or_repeats_messages` | See below | Messages that are sent after the loss are applied exactly once |

**An attempt for `starting_node_believes_cluster_copy`.** A starting node that hears of its removal set its data aside and did not delete it. It still left the cluster, and
`removedNodeDeletesItsDataAfterAPowerLossOfTheCluster` failed: every node that was removed while it was down kept deleted rows. Deleting them after some days needs a process that runs so long, and a removed node is switched off.

**The repeats of `recovery_loses_or_repeats_messages`.** The proposal was to derive a timer's message id from its scheduling entry. Let a sender have n timers for one receiver. It cancels any subset, fires the others,
and is rolled back to before that. Its disk is the same for every subset, and all n fire again. The receiver must apply exactly the cancelled ones, so it needs n bits, whatever the ids are.
It can never delete them, since a disk of any age can be restored. So no receiver with bounded state is exact. A mark that covers all earlier ids would turn each repeat that it prevents into a possible loss.
A row for each firing would be exact, and grow without limit in a group with a recurring timer. It was not built.

## No fix is possible in the present formats

| Bug | The two runs | What limits it |
|---|---|---|
| `scrubber_keeps_leaders_corrupt_rows` | The client writes x and a memory error gives A y, or it writes y and an error gives B x. The entry is trimmed, and history ids do not depend on the values, so all disks are the same. The right rows are B's in one run and A's in the other | Both versions survive, one as a saved copy. Three full sites give a majority |
| `diverged_rows_are_served` | The client writes y, or it writes x and an error gives A y before the store computes its checksum. A has the same disk and messages, and must answer locally in the first run | After the scrubber's rejection, no read and no open transaction gets those rows |

These two arguments hold only because no entry describes the resulting rows. A digest of the group's rows in its state would decide the first. It would cost a read of each overwritten or deleted row at the leader.
A client's checksum in each row would catch a changed value in the second, and a Merkle tree a missing or extra row. Each is a new stored format. Prototypes of [the digest](bugs/scrubber_keeps_leaders_corrupt_rows.md) and [the checksum](bugs/diverged_rows_are_served.md) were built, and not released.

`KnownRecoveryScenarioTest`, `UnadmittedSenderScenarioTest` and `MessageGenerationScenarioTest` show these bugs.
