# Verdicts on the known bugs

A model that wrote none of the fixes or arguments read those of each bug in the README's [known issues](../README.md#known-issues), to decide whether a fix is left to try.
The verdicts rest on the journal and the manual. The models that then built a fix or an attempt updated its row. No remaining "fix to try" has been built, so any of them may fail.

| Verdict | Meaning |
|---|---|
| Limit | Two runs give every deciding node the same disk and messages, and demand different answers; or every fix would break a promise. A rare trigger or a costly fix is no limit |
| Attempt failed | A fix was built, and was worse than the bug. That is no proof |
| Partial attempt | A prototype fixed some cases, and was not released. The entry says why. That is no proof |
| Fix to try | At least one case of the bug has neither a proof nor a failed attempt of the named fix |

## Open bugs

A bug's name links to its entry, which has the full argument.

| Bug | Verdict | Reason, or the fix |
|---|---|---|
| **Lost data** | | |
| [`restore_empties_group_created_by_read`](bugs/restore_empties_group_created_by_read.md) | Limit | 0.6.0 stored the same bytes for a group that was never written and one whose rows were deleted, and a restore must treat them differently |
| [`k3_snapshot_with_disk_proof_loses_commit`](bugs/k3_snapshot_with_disk_proof_loses_commit.md) | Limit | The restored machine has the memory, disk and messages of one that was paused at the snapshot, which must vote while the third site is down |
| [`fork_of_unequal_logs_goes_unnoticed`](bugs/fork_of_unequal_logs_goes_unnoticed.md) | Attempt failed | A full disk is fixed, by a save on another node. Against a crash, delaying the discard until the copy is durable prolonged an ordinary outage of a 500 MB group from 9 s to 31 s. Storing the suspicion worked in the simulator, and was not released |
| [`restored_leader_loses_commit_without_report`](bugs/restored_leader_loses_commit_without_report.md) | Limit | Every disk and later message equals those after a leader's crash before its sync, which must not be reported |
| `both_map_branches_accept_commits` | Limit | The old voters have the same disks and messages as after their own power loss in a partition, where they must serve. [That proof](map-branches.md) holds. A lease from the system shard only moves it to that shard's voters |
| `recover_ignores_unreachable_replacement` | Limit | The replaced node was down at its replacement, so its disk equals that of a run without one. Every node that knows better is silent, and `recover` must work in that run |
| `starting_node_believes_cluster_copy` | Limit | The node gets the same frames as from its rebooted cluster, whose removal of it must erase its data. [An attempt](recovery-limits.md) to keep the data broke that erasure |
| [`upgrade_misses_map_conflict`](bugs/upgrade_misses_map_conflict.md) | Partial attempt | The proof holds for unequal versions. A layout hash in the handshake found equal ones, but not after one more map had committed. It changes the protocol before cluster version 3, and 0.5.0 takes a new branch's version from the clock, so equal ones are improbable |
| [`scrubber_keeps_leaders_corrupt_rows`](bugs/scrubber_keeps_leaders_corrupt_rows.md) | Attempt failed | A digest of the rows in the group's state kept the intact replica. But a range delete of 500 MB took 9 to 12 s instead of 0.04 s, and overwriting a corrupt row left a digest that no replica matched |
| `recovery_loses_or_repeats_messages` | Limit | A message that only lost commits had enqueued cannot be recalled, and one that its sender has deleted is on no disk. Preventing repeats [needs unbounded state](recovery-limits.md) in the receiver |
| `restore_loses_or_repeats_message_effects` | Limit | The restore of a group must undo its later writes, also those of messages, and must leave other groups unchanged. `restore --all` is the consistent form |
| [`backup_succeeds_on_unmounted_repository`](bugs/backup_succeeds_on_unmounted_repository.md) | Limit | A bare mount point equals a new directory, in which the first backup of a script for 0.6.0 must succeed |
| [`restore_lease_is_not_exclusive`](bugs/restore_lease_is_not_exclusive.md) | Limit | A reader leaves no trace in such a store, and may restore into any cluster. The delete must remove the data in the run without that reader |
| **Wrong answers** | | |
| [`global_index_misses_rows_after_restore`](bugs/global_index_misses_rows_after_restore.md) | Fix to try | [The restore and recovery commands rebuild the index](bugs/global_index_misses_rows_after_restore.md#the-third-attempt). That failed where no command runs after the loss, or the registration is lost too. Not built: a reader that refuses an index after any shard's reset, until a job has acknowledged that reset |
| `replaced_oneof_member_keeps_entry` | Attempt failed | [Reading each entry's row](bugs/oneof_merge_keeps_index_entry.md) made procedures of 0.6.0 exceed the limit on reads |
| [`lost_map_reverts_procedure_version`](bugs/lost_map_reverts_procedure_version.md) | Limit | Until an informed node returns, the survivors have the disks and messages of a run without the deployment, in which they must serve the older version |
| [`refused_read_leaves_procedure_state`](bugs/refused_read_leaves_procedure_state.md) | Attempt failed | Discarding the classes at each refused read cut small calls from over 10,000 to 174 in 10 s. Letting the read wait was not built, since it can deadlock with the procedure's own pools |
| [`diverged_rows_are_served`](bugs/diverged_rows_are_served.md) | Partial attempt | A client's checksum in the value refused a changed value, and accepted an earlier one. The group's digest detects both, but only by a scan of all rows |
| `positions_fall_and_repeat` | Limit | A request with only a position has the same bytes for the lost state and for the surviving one. No survivor knows the highest lost position, so no jump avoids a repeat |
| [`reset_token_reverts_at_isolated_reader`](bugs/reset_token_reverts_at_isolated_reader.md) | Limit | `LeaseGrantor` knows only this node's grants, so without a majority a node cannot know that no reader still serves the old token. A snapshot read must answer without one. Returning the old token instead would hide a real loss from it. The cost is one needless resynchronization |
| `timer_fires_early_with_one_site` | Limit | A due time is a Unix time, and `WallClocks` has one source. A wrong step forward, and the correction of a clock that was behind, give the same readings; the timer must fire only in the second. Trusting the monotonic clock makes it late by the whole correction, and ends at a restart |
| [`mail_uid_ranges_overlap_after_resets`](bugs/mail_uid_ranges_overlap_after_resets.md) | Limit | The restore has erased every record of the lost range, so some clock reading and token lead into it |
| [`erased_flag_missing_after_earlier_restore`](bugs/erased_flag_missing_after_earlier_restore.md) | Limit | The earlier release stored the same bytes as for an empty result. Marking every old empty result as erased would be wrong for those |
| `simulator_seeds_fail` | Fix to try | Fix the product or the check for each [failing seed](final-check-0.7.0.md#simulator-seeds) |
| **Access and erasure** | | |
| [`revocation_is_not_everywhere`](bugs/revocation_is_not_everywhere.md) | Limit | Each such process has the files and messages of a run without the revocation, in which it must accept the key |
| `table_write_trusts_stored_schema` | Attempt failed | [Entries under the condition of a registration](bugs/global_index_misses_rows_after_restore.md#conditional-entries) were lost for groups of 0.6.0, and still created the forged receiver |
| `backup_keeps_unrecognized_result` | Limit | [No comparison](bugs/backup_keeps_deleted_row_in_result.md) recognizes every function of a value. Omitting results without that evidence breaks the promise that a resend gets its first result |
| [`results_keep_deleted_rows`](bugs/results_keep_deleted_rows.md) | Limit | The proof holds for named ids, which are promised their result for ever. The generated ids of an idle group now expire if a result has quoted a row. Doing so in the other groups would cost a commit in each, and was not built |
| `global_index_keeps_deleted_values` | Attempt failed | [`erase-deleted` deletes the entries of registered groups](bugs/global_index_misses_rows_after_restore.md#erasure). Deleting them [in the node](bugs/global_index_misses_rows_after_restore.md#why-it-was-undone), with no command, failed. For an unregistered deleted group, no stored definition need remain that tells its entries from an application's rows |
| [`set_aside_keeps_deleted_group`](bugs/set_aside_keeps_deleted_group.md) | Fix to try | The argument holds only for damaged files. A rolled-back disk is readable, and is compared with its peers before it is set aside. Delete its rows once the saved copies are durable and the node is rebuilt |
| [`erasure_misses_old_disks`](bugs/erasure_misses_old_disks.md) | Limit | Only disks from before cluster version 3 remain, and the map has no trace of them |
| [`deleted_group_id_is_never_erased`](bugs/deleted_group_id_is_never_erased.md) | Fix to try | The proof shows only that a guessed id can be confirmed. Key the remains of a deleted group by a hash of its id, so that no file or backup lists the id |
| **Crashes, hangs and full disks** | | |
| [`saturated_peers_stall_catch_up`](bugs/saturated_peers_stall_catch_up.md) | Fix to try | No proof: the live load alone is below the capacity. [A stream that is behind its schedule](bugs/ten_minute_outage_starves_live_traffic.md) yields to no peer. Slow it while its peers refuse live requests, down to the rate that still reduces the backlog |
| [`row_deletes_wait_behind_missed_puts`](bugs/row_deletes_wait_behind_missed_puts.md) | Attempt failed | Promoting a witness for a large group filled its disk too. Without a majority of sites with space it is a limit, since the node can neither drop its rows nor store the puts |
| [`deletes_without_space_fail_reads`](bugs/deletes_without_space_fail_reads.md) | Fix to try | That no leader knows what the others send is no proof. A full voter can grant each leader a share of its remaining WAL. For the restart, keep a preallocated file that the replay may release |
| [`move_refills_small_disk`](bugs/move_refills_small_disk.md) | Fix to try | No proof. Let the source sum the shard's bytes before the copy, and keep that size in the shard map |
| [`procedure_ends_node`](bugs/procedure_ends_node.md) | Attempt failed | With every call in one child process, a faulty procedure stopped the healthy ones. A child for each procedure would avoid that, and was not built because of its memory |
| [`pool_admits_one_item_more`](bugs/pool_admits_one_item_more.md) | Fix to try | Refusing frames failed. Reserve memory once for an entry's whole path through a node, so that no account needs an item above its limit |
| [`pause_near_capacity_fails_requests`](bugs/pause_near_capacity_fails_requests.md) | Attempt failed | In the simulator, postponing standbys and shedding saved no write. All succeeded only with three times the suspicion timeout, which prolonged a real failover from 2.3 s to 4.5 s |
| [`slow_node_fails_requests`](bugs/pause_near_capacity_fails_requests.md) | Attempt failed | In the simulator, limiting the shedding to the receivers' idle time left 108 of 120 writes failing, as before. It was not run on real processes |
| [`delivery_marks_grow_without_limit`](bugs/delivery_marks_grow_without_limit.md) | Limit | A restored sender may deliver a message of any earlier generation again, and applying each exactly once needs a bit for each generation. A bounded attempt dropped an acknowledged message |
| [`k27_two_fast_clocks_raise_id_floor`](bugs/k27_two_fast_clocks_raise_id_floor.md) | Partial attempt | A floor that rose by half of the leader's running time kept 4,630 records of 25,920, but all of them if the leader changed within each window. It adds stored fields and refusals |
| [`slow_transaction_never_commits`](bugs/slow_transaction_never_commits.md) | Fix to try | A limit if the writer changes a row that the function has read, since other writes may wait only 3 s. Otherwise, validate the function's reads against the later entries instead of the position |
| [`forced_node_without_majority_blocks_peers`](bugs/forced_node_without_majority_blocks_peers.md) | Attempt failed | Repeating the forced start automatically ended the outage. After a crash in between, it gave up a healthy member that no operator had named |
| `join_without_former_voter_needs_recover` | Limit | The survivors cannot tell whether the two lost sources had committed a write, so going on accepts a loss, which only an operator may do |
| [`mutual_rollback_leaves_nodes_unlinked`](bugs/mutual_rollback_leaves_nodes_unlinked.md) | Limit | Without the third voter, a rolled-back peer sends the same frames as a copy of the cluster, to which the node must not give way |
| [`stored_abandoned_cycle_never_rebuilt`](bugs/stored_abandoned_cycle_never_rebuilt.md) | Fix to try | Removing the members of the cycle failed. A member can instead save its vacant shards through `ReleaseCheck`, delete them, and copy them again |
| `blocked_procedures_hold_write_permits` | Limit | The permits stand for memory that the calls really hold, so lending them exhausts the heap. `WritePipeline.abandonIfOverdue` releases them at the procedure timeout, which bounds each delay |
| [`late_cancellation_keeps_pin`](bugs/late_cancellation_keeps_pin.md) | Limit | For a client of the present API, the node gets the same bytes whether the response was delivered or discarded. Pin ids that the client chooses would help only clients that adopt them |
| [`other_cluster_at_seed_denies_clients`](bugs/other_cluster_at_seed_denies_clients.md) | Attempt failed | A vote of the seeds made every new client connect to all of them, and wait for a majority or for 1 s. A cluster id in the client's file was not built: it is a new setting, and `deploy render` runs before the id exists |
| **The mail server** | | |
| `undeclared_rollback_reuses_uids` | Limit | With snapshots of memory, all disks and processes are in a state that they once had, and IMAP sends no token. For disks alone, a new UIDVALIDITY at each new shard generation would do, but every power loss would then break the promise that UIDs last |
| [`uid_validity_repeats_after_rollback`](bugs/uid_validity_repeats_after_rollback.md) | Limit | No input of the renewal depends on the lost value, which a faster clock can have made any later second |
| [`imap_command_is_partly_applied`](bugs/imap_command_is_partly_applied.md) | Fix to try | One commit for all messages failed at the limit on mutations. Commit an intent row first, and let the account's next call complete it. A MOVE that stalls during a revocation stays [a limit](bugs/revocation_during_move_leaves_both_copies.md) |
| [`lmtp_retry_is_stored_twice`](bugs/lmtp_retry_is_stored_twice.md) | Limit | A retry has the same bytes as a second, equal message, which must be stored |
| [`truncated_users_file_bounces_mail`](bugs/truncated_users_file_bounces_mail.md) | Limit | The server's inputs equal those for an address that has never existed, which must get 550 |
| **The operator's tools** | | |
| [`backup_command_memory_grows_with_packs`](bugs/backup_command_memory_grows_with_packs.md) | Fix to try | The objections are costs. Compare one prefix of the names at a time, with as many passes as a fixed buffer needs |

These were found after that reading, so their verdicts had no second reader.

| Bug | Verdict | Reason, or the fix |
|---|---|---|
| [`restart_drops_large_lost_rows_copies`](bugs/clean_restart_drops_lost_rows_copies.md) | Fix to try | Store the queue of saves, or delay each discard until its copy is durable |
| [`erased_snapshot_disk_hides_fork`](bugs/erased_snapshot_disk_hides_fork.md) | Attempt failed | One rule reported losses after ordinary faults, and a narrower one missed this fork |
| [`silent_joiner_brings_lost_history`](bugs/silent_joiner_brings_lost_history.md) | Fix to try | Let a joiner discard its copy at a new generation, as a learner does |
| [`recover_needs_lost_system_group`](bugs/recover_needs_lost_system_group.md) | Partial attempt | Forcing the map ended this wait, but could give one map two successors |
| [`fetch_beside_expunge_closes_connection`](bugs/fetch_beside_expunge_closes_connection.md) | Fix to try | Pin the message's position for the response, or spool the message first |
| [`forced_resync_exhausts_heap`](bugs/forced_resync_exhausts_heap.md) | Fix to try | Run one listing for each requester and shard, and charge the pages to the memory pool |
| [`forced_start_waits_for_returned_joiner`](bugs/forced_start_waits_for_returned_joiner.md) | Fix to try | Give up a skipped joiner that answers, if the forced side cannot be rebuilt |
| [`skipped_node_misses_its_removal`](bugs/skipped_node_misses_its_removal.md) | Fix to try | Answer a removed member's report of lost votes with the map that removes it, in a form that it admits |
| [`missing_shard_copy_sets_last_rows_aside`](bugs/missing_shard_copy_sets_last_rows_aside.md) | Fix to try | Keep the disk until its shards have an intact majority or it is forced, and join the moved shard again |
| [`interrupted_resync_keeps_demoted_rows`](bugs/interrupted_resync_keeps_demoted_rows.md) | Fix to try | Also drop a demoted site's rows when a pull installs them, unless they may be the last ones |

## Limits and missing features that the README does not list

| Name | Verdict | Reason |
|---|---|---|
| `k2_shared_stopped_clock_stale_read` | Limit | If every clock on the read's path omits the pause, the node's inputs equal those of a run without it, where the read must be local. `ClientConnection` already discounts a client on the node's machine. `read_policy: quorum` gives up the local read |
| `old_node_acknowledges_ignored_timer` | Limit | The node is release 0.5.0, which ignores the unknown field, and the client is the user's. No code of a later release is on the path |
| `snapshot_read_returns_deleted_group` | Limit | A cut-off replica cannot tell this run from one without a deletion, where it must answer |
| `procedures_have_node_permissions` | No bug | Only an admin deploys a jar. A sandbox is a feature |
| `data_and_backups_are_readable`, `lmtp_and_metrics_have_no_authentication` | No bug | Features that nothing promises |
| `rebooted_host_does_not_rejoin` | Limit | Without its watermark, a current disk equals an older copy whose later votes only the absent site has seen. Voting would lose those commits. A counter outside the disk, as in a TPM, would be a feature |
| `erase_waits_for_lost_pin` | Limit | A lost transaction equals an idle one on an open connection, which is promised 10 minutes. The wait is bounded, and 30 s once the connection closes |
| `unfinished_restore_stops_deliveries` | No bug | A delivery between a restored and an unrestored group would be lost or repeated. Resuming or cancelling decides about data, so it is the operator's, and `status` says so |
| `node_exceeds_memory_setting` | No bug | `--node-memory` exists only for a local cluster, and is documented as sizing the heap and the cache. Memory follows the settings and not the data, as promised. A limit on the whole process is a feature |
| `move_lowers_fault_tolerance` | Limit | The design has one vote for each site, and two nodes cannot pass it atomically: the former voter must stop before the new one has its last votes. Joint majorities would be another design |
| `outcome_stays_unknown` | Limit | Bounded state forgets generated ids, and then neither answer is safe. A named id is remembered for ever |
| `one_site_cluster_cannot_change` | No bug | A feature, refused with a clear error. A backup and a restore move such a cluster |
| `change_feed_not_built` | No bug | A feature |

## Fixed

An earlier reading had verdicts on these too. Several had been argued to have no fix.

| Bug | Remainder or note |
|---|---|
| [`forced_start_forks_shard_map`](bugs/forced_start_forks_shard_map.md) | |
| [`forced_start_drops_demoted_site_rows`](bugs/forced_start_drops_demoted_site_rows.md) | |
| [`lost_map_sets_restored_voters_aside`](bugs/lost_map_sets_restored_voters_aside.md), [`lost_map_leaves_shard_without_survivor`](bugs/lost_map_sets_restored_voters_aside.md) | |
| [`two_rollbacks_set_all_data_aside`](bugs/two_rollbacks_set_all_data_aside.md) | |
| [`status_omits_waiting_messages`](bugs/status_omits_waiting_messages.md) | |
| [`first_release_restore_after_rollback_keeps_refusal`](bugs/first_release_restore_after_rollback_keeps_refusal.md) | |
| [`oneof_merge_keeps_index_entry`](bugs/oneof_merge_keeps_index_entry.md) | For `readRows`. `replaced_oneof_member_keeps_entry` remains |
| [`replaced_oneof_member_keeps_unique_value`](bugs/oneof_merge_keeps_index_entry.md) | For writes. A build still counts the value |
| [`writeless_id_is_refused_over_grpc`](bugs/resolve_commit_refuses_writeless_transaction.md) | |
| [`upgrade_makes_unreplayable_dead_letters`](bugs/upgrade_makes_unreplayable_dead_letters.md) | |
| [`client_connections_never_change_keys`](bugs/client_connections_never_change_keys.md) | |
| [`older_timers_outlive_revocation`](bugs/older_timers_outlive_revocation.md) | |
| [`clients_accept_revoked_node`](bugs/clients_accept_revoked_node.md) | A client that has reached only the revoked node is part of `revocation_is_not_everywhere` |
| [`catch_up_passes_disk_reserve`](bugs/erasure_fills_disk.md) | The run at scale, which reached 0 MiB, was not repeated |
| [`rejected_replica_waits_for_disk_space`](bugs/rejected_replica_waits_for_disk_space.md) | |
| [`redeployed_jar_meets_old_registrations`](bugs/redeployed_jar_meets_old_registrations.md) | |
| [`blocked_procedure_stops_queue`](bugs/blocked_procedure_stops_queue.md) | Also with static initializers |
| [`jdk_update_stops_procedures_in_outage`](bugs/jdk_update_stops_procedures_in_outage.md) | |
| [`fast_clock_deletes_running_upload`](bugs/fast_clock_deletes_running_upload.md) | |
| [`users_file_edit_bounces_mail`](bugs/users_file_change_is_never_read.md) | `truncated_users_file_bounces_mail` remains |
| [`wiped_node_uses_one_member`](bugs/wiped_node_uses_one_member.md) | |
| `manual_names_missing_command` | The manual says `kopra node erase-deleted` |
| [`killed_forwarder_pin_stalls_erasure`](bugs/killed_forwarder_pin_stalls_erasure.md) | From cluster version 3 |
| [`erasure_misses_node_killed_at_removal`](bugs/erasure_misses_node_killed_at_removal.md) | From cluster version 3. `erasure_misses_old_disks` remains |
| [`forced_start_timeout_rebuilds_both_sides`](bugs/forced_start_timeout_rebuilds_both_sides.md) | |
