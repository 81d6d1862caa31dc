# Verdicts on the known bugs

A model that wrote none of the earlier arguments read each bug below, to decide whether a fix is left to try. They are the known bugs of 0.6.0 that no fixer had been given, and twelve remainders of fixes.

A **limit** needs two runs that give a node the same disk and messages, and demand different answers, or a promise that every fix would break. A rare trigger or a costly fix is no limit.
Where a verdict names a class, that code was read. The others, and each "fixed" that links to another model's entry, rest on the journal and the manual. No "fix to try" has been built.

The README omits three rows, which the manual states where they apply: `unfinished_restore_stops_deliveries` and `node_exceeds_memory_setting`, which are no bugs, and `old_node_acknowledges_ignored_timer`, which is one of release 0.5.0.

| Bug | Verdict | Reason, or the fix |
|---|---|---|
| **Lost data and wrong answers** | | |
| `forced_start_forks_shard_map` | Fixed | [Its entry](bugs/forced_start_forks_shard_map.md), and [the remainder](bugs/forced_start_commits_old_map_tail.md) |
| `forced_start_drops_demoted_site_rows` | Fixed | [Its entry](bugs/forced_start_drops_demoted_site_rows.md) |
| `lost_map_sets_restored_voters_aside`, `lost_map_leaves_shard_without_survivor` | Fixed | [Their entry](bugs/lost_map_sets_restored_voters_aside.md) |
| `two_rollbacks_set_all_data_aside` | Fixed | [Its entry](bugs/two_rollbacks_set_all_data_aside.md). It was no error of the simulator |
| `restored_leader_loses_commit_without_report` | Fix to try | The loss is that of `k3`. The silence is no limit: the follower still has the entry, and only the restored leader equals one that crashed. Keep each overwritten tail entry of a failed leader for a day, unreported, and let `fork` list them. A report would be false after most crashes |
| `both_map_branches_accept_commits` | Limit | The old voters have the same disks and messages as after their own power loss in a partition, where they must serve. [That proof](map-branches.md) holds. A lease from the system shard only moves it to that shard's voters |
| `recover_ignores_unreachable_replacement` | Limit | The replaced node was down at its replacement, so its disk equals that of a run without one. Every node that knows better is silent, and `recover` must work in that run |
| `starting_node_believes_cluster_copy` | Fix to try | Believing is a limit: the copy sends what a rebooted peer would. Deleting is not. A starting node that hears of its removal could keep its data until an operator confirms it, or for the erasure period |
| `upgrade_misses_map_conflict` | Fix to try | `MapBranches.migrateMap` has one map, so it cannot know the ancestry. But two maps of branch 0 can be compared when they meet: equal versions with different layouts, or a member that only the lower one has added, prove a conflict. Other conflicts left no evidence |
| `k2_shared_stopped_clock_stale_read` | Limit | If every clock on the read's path omits the pause, the node's inputs equal those of a run without it, where the read must be local. `ClientConnection` already discounts a client on the node's machine. `read_policy: quorum` gives up the local read |
| `undeclared_rollback_reuses_uids` | Limit | With snapshots of memory, all disks and processes are in a state that they once had, and IMAP sends no token. For disks alone, a new UIDVALIDITY at each new shard generation would do, but every power loss would then break the promise that UIDs last |
| `lost_map_reverts_procedure_version` | Fix to try | "No survivor can know" holds only if none has seen the deployment. Record the active version in a file of each node, as for revocations, and deploy it again if the continued map has an older one. `force-start` and `select-map` usually leave such a node |
| `recovery_loses_or_repeats_messages` | Limit in part | A message that only lost commits had enqueued cannot be recalled, and one whose sender has deleted it after the receiver's lost commit is on no disk. A fix to try for repeats: a sender's lost firing gets a new message id, so derive a timer's id from its scheduling entry |
| `restore_loses_or_repeats_message_effects` | No bug | The command sets one group back, which undoes every later write, also those of messages. Their senders have deleted them. `restore --all` is the consistent form. Replaying them needs the change feed |
| `backup_succeeds_on_unmounted_repository` | Fixed | [Its entry](bugs/backup_succeeds_on_unmounted_repository.md), although it was argued undetectable. A location's first backup remains; requiring `--new-repository` there would close that, and break scripts of 0.6.0 |
| `status_omits_waiting_messages` | Fixed | [Its entry](bugs/status_omits_waiting_messages.md) |
| `old_node_acknowledges_ignored_timer` | Limit | The node is release 0.5.0, which ignores the unknown field, and the client is the user's. No code of a later release is on the path |
| `mail_uid_ranges_overlap_after_resets` | Fixed | [Its entry](bugs/mail_uid_ranges_overlap_after_resets.md). With clocks that differ it is a limit, since the restore has erased the lost range |
| `erased_flag_missing_after_earlier_restore` | Limit | The earlier release stored the same bytes as for an empty result. Marking every old empty result as erased would be wrong for those |
| `first_release_restore_after_rollback_keeps_refusal` | Fix to try | [Its proof](bugs/first_release_restore_after_rollback_keeps_refusal.md) shows only that no answer is exact. An unknown outcome is never wrong, and a generated id may get one anyway after its window. So the restore of a file without ids can forget generated ids' refusals |
| `positions_fall_and_repeat` | Limit | After a loss, no survivor knows the highest position that was given out, so a jump by any constant is only probable. `requireAtLeast` has no history id to compare; one that takes an id is a feature |
| `refused_read_leaves_procedure_state` | Fixed for thread-local state | [Its entry](bugs/refused_read_leaves_procedure_state.md). For other state, a fix to try is to let the read wait for memory instead of throwing |
| `oneof_merge_keeps_index_entry` | Fixed for queries | [Its entry](bugs/oneof_merge_keeps_index_entry.md), which names the remainder |
| `writeless_id_is_refused_over_grpc` | Fixed | [Its entry](bugs/resolve_commit_refuses_writeless_transaction.md) |
| `upgrade_makes_unreplayable_dead_letters` | Fix to try | `Authorities.intersectAuthorities` rightly refuses the sender's authority, since the message crosses tenants. But nothing keeps an admin from replaying it with the admin's own, by an explicit option. Until then its content can be listed and sent again |
| `reset_token_reverts_at_isolated_reader` | Limit | `LeaseGrantor` knows only this node's grants, so without a majority a node cannot know that no reader still serves the old token. A snapshot read must answer without one. Returning the old token instead would hide a real loss from it. The cost is one needless resynchronization |
| `timer_fires_early_with_one_site` | Limit | A due time is a Unix time, and `WallClocks` has one source. A wrong step forward, and the correction of a clock that was behind, give the same readings; the timer must fire only in the second. Trusting the monotonic clock makes it late by the whole correction, and ends at a restart |
| **Access and erasure** | | |
| `snapshot_read_returns_deleted_group` | Limit | A cut-off replica cannot tell this run from one without a deletion, where it must answer |
| `client_connections_never_change_keys` | Fixed | [Its entry](bugs/client_connections_never_change_keys.md) |
| `older_timers_outlive_revocation` | Limit in part | The stored `Authority` has no key, so stopping exactly that key's timers is impossible. A fix to try: store the revoked certificate's role and prefix, and suspend each keyless timer with that authority. It also suspends those of other keys, which can be resumed |
| `revocation_is_not_everywhere` | Limit in part | A cut-off node, or a cluster whose every disk is rolled back, has no trace of the revocation; the command fails and names the first. A fix to try for an empty node: refuse all but `init` and admission until it has a map |
| `clients_accept_revoked_node` | Fix to try | The map has `revoked_keys`, and the client never reads them. Close each connection whose node's key is among those of any map seen. A client that reaches only the revoked node cannot know |
| `procedures_have_node_permissions` | No bug | Only an admin deploys a jar. A sandbox is a feature |
| `data_and_backups_are_readable`, `lmtp_and_metrics_have_no_authentication` | No bug | Features that nothing promises |
| **Crashes and hangs** | | |
| `catch_up_passes_disk_reserve` | Fixed | [Its entry](bugs/erasure_fills_disk.md). The run at scale, which reached 0 MiB, was not repeated |
| `rebooted_host_does_not_rejoin` | Limit | Without its watermark, a current disk equals an older copy whose later votes only the absent site has seen. Voting would lose those commits. A counter outside the disk, as in a TPM, would be a feature |
| `rejected_replica_waits_for_disk_space` | Fix to try | Since [saved copies can be sent to another node](bugs/saved_copy_is_not_replicated.md), a full one can save its copy there |
| `erase_waits_for_lost_pin` | Limit | A lost transaction equals an idle one on an open connection, which is promised 10 minutes. The wait is bounded, and 30 s once the connection closes |
| `unfinished_restore_stops_deliveries` | No bug | A delivery between a restored and an unrestored group would be lost or repeated. Resuming or cancelling decides about data, so it is the operator's, and `status` says so |
| `other_cluster_at_seed_denies_clients` | Fixed | [Its entry](bugs/other_cluster_at_seed_denies_clients.md), although it was argued undecidable |
| `node_exceeds_memory_setting` | No bug | `--node-memory` exists only for a local cluster, and is documented as sizing the heap and the cache. Memory follows the settings and not the data, as promised. A limit on the whole process is a feature |
| `backup_command_memory_grows_with_packs` | Fix to try | Compare the listings one prefix of the packs' names at a time. It matters from tens of TB on |
| `stored_abandoned_cycle_never_rebuilt` | Fix to try | The entry shows that a copy to another node of the site is safe, and a second member of the same node is such a target. It needs two forced starts under 0.4.0, and adding a node repairs it |
| `redeployed_jar_meets_old_registrations` | Fixed | [Its entry](bugs/redeployed_jar_meets_old_registrations.md) |
| `blocked_procedure_stops_queue` | Fixed | [Its entry](bugs/blocked_procedure_stops_queue.md), now with static initializers |
| `blocked_procedures_hold_write_permits` | Limit | The permits stand for memory that the calls really hold, so lending them exhausts the heap. `WritePipeline.abandonIfOverdue` releases them at the procedure timeout, which bounds each delay |
| `jdk_update_stops_procedures_in_outage` | Fix to try | The entry assumes that spawning needs `jspawnhelper`. With `-Djdk.lang.Process.launchMechanism=FORK` it does not, so a child can start from the new JDK |
| `procedure_ends_node` | Fix to try | No check runs inside the JDK, but that is no proof: running every call of a jar in a child removes it, [at this cost](procedure-isolation.md). Short of that, check the arguments of `String.repeat`, `Arrays.copyOf`, `ByteBuffer.allocate` and the constructors with a capacity, as those of arrays are |
| **Other promises** | | |
| `move_lowers_fault_tolerance` | Limit | The design has one vote for each site, and two nodes cannot pass it atomically: the former voter must stop before the new one has its last votes. Joint majorities would be another design |
| `outcome_stays_unknown` | Limit | Bounded state forgets generated ids, and then neither answer is safe. A named id is remembered for ever |
| `fast_clock_deletes_running_upload` | Fix to try | `UploadCollector` trusts the wall clock at the node's start. Delete only after the node has also run for the upload timeout since it first saw the upload expired. That running time must be stored, or a node that restarts daily never deletes one |
| `k27_two_fast_clocks_raise_id_floor` | Fix to try | "One wrong clock or two" is a false choice: a majority's time is in `WallClocks`. Raise the floor only to that, as timers do. With one site it stays a limit |
| `delivery_marks_grow_without_limit` | Fix to try | No bounded mark is exact on the receiver's own knowledge, as `DeliveryMarks.coversMessage` shows. But the sender can name in a delivery the generations and proposers of which it has committed the removal of every message. The receiver can then delete their marks, once it can refuse delayed copies of those deliveries by other means, such as the sender's ballot |
| `users_file_edit_bounces_mail` | Fixed | [Its entry](bugs/users_file_change_is_never_read.md). `truncated_users_file_bounces_mail` is the remainder |
| `wiped_node_uses_one_member` | Fixed | [Its entry](bugs/wiped_node_uses_one_member.md) |
| `one_site_cluster_cannot_change` | No bug | A feature, refused with a clear error. A backup and a restore move such a cluster |
| `documented_results_are_outdated` | Fix to try | The results in `docs/guarantees.md` are still those of 0.6.0. Replace them with those of the final check |
| `manual_names_missing_command` | Fixed | The manual says `kopra node erase-deleted` |
| `change_feed_not_built` | No bug | A feature |
