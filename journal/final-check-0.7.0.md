# The final check of 0.7.0

The last change of the product is in b39075d1. The machine ran several checks at once, at a load average of 45 to 90 on 32 cores.

| Check | Commit | Result |
|---|---|---|
| The 234 scripts of earlier bugs | f94849e4; the six that measure rates on dab3dba1 | 228 held at the first run. See below |
| 80 of them again: those of the mail server, of moves and recoveries, and three without a verdict | b39075d1 | All hold |
| 91 scripts of this release's testers and fixers | f94849e4 | 85 held at the first run. See below |
| An independent model's history check | b39075d1 | No violation in 42,935 operations with 10 faults on three sites, and 43,270 with 15 on five. Earlier builds had none in about 570,000 |
| `rolling-upgrade.sh` from c308b580, with `mail` at 1,000 a second for 480 s | b39075d1 | No request of `mail` failed, and 98.3% were in budget. The recorded history has no violation |
| Clusters of 0.1.0 to 0.6.0 that were killed under load, their backup files and repositories, and the jars and command of 0.6.0 | b39075d1 | All 38 comparisons of 25,000 to 34,000 rows with a model passed. Each release upgraded directly. The file of 0.1.0 was taken with empty queues, since it is no consistent cut |
| `verify faults`, and the demo | b39075d1 | No violation |
| `bench mail` and `mail-write` | f94849e4 | [12% and 5% fewer transactions per core-second](cost-of-the-fixes.md#070) than 0.6.0 |

After f94849e4, only the mail server and 13 lines of the joins changed. Each fix of the mail server after that commit ran its script, but no independent model tested those fixes or that of the joins.

## Scripts that did not hold

| Script | Reason |
|---|---|
| [k3_snapshot_with_disk_proof_loses_commit](bugs/k3_snapshot_with_disk_proof_loses_commit.md) | Open. The lost commit was saved and reported |
| `backup_keeps_deleted_row_in_result`, `backup_succeeds_across_unmounted_repository`, `blocked_log_reader_stops_nodes` | No verdict, since their clusters did not start. Another test had the ports of the first two, and probably of the third. All three held when they ran again |
| `repeated_rollback_skips_version`, `status_loses_dead_letters_after_undone_move` | No verdict, since a fix has removed the timing or the dead letters that their setup needs. Their adapted copies, which a second reader approved and which fail on 0.6.0, hold |
| `fetch_beside_expunge_closes_connection` | Open |
| `imap_connections_share_james_list` | Fixed after that commit, and holds on b39075d1 |
| `old_mail_server_move_ignores_claims` | It runs the mail server of 0.6.0, which has the bug |
| `node_key_revocation_suspends_admin_timers`, `spool_failure_in_search_gets_no` | The behaviour was kept, and the manual was corrected |
| `pool_admits_one_item_more` | No verdict: it was started without its argument. The bug is open |

The scripts of `forced_resync_exhausts_heap`, `skipped_node_misses_its_removal` and `restore_keep_unregisters_deleted_groups` came later, and show open bugs.

## Simulator seeds

| Seeds | Commit | Failures |
|---|---|---|
| 16,000 of the default mix, and 3,000 with a loss | 8aa7df5c | 6 and 3. Four were product bugs, which are fixed, and five were errors of the checks |
| 17,500 of the default mix from 110000000 | dab3dba1 | 1: a joiner [overwrote a chosen entry](bugs/silent_joiner_brings_lost_history.md). Its fix made it necessary to start again |
| 2,500 with a loss from 111000000, and part of the next 2,500 | dab3dba1 | 3 |
| 40,000 of the default mix from 120000000 | b39075d1 | 4 |
| 10,000 with a loss from 121000000 | b39075d1 | 6 |

The target was no failure in 20,000 default seeds and 10,000 with a loss. It was missed. [The traced seeds](strict-loss-checks.md#failing-seeds-of-the-default-mix) show three new product bugs, which are open.
Of the four errors of the checks on b39075d1, none is corrected.

These are not traced. Each violation is in the group that stores the shard map:

| Seed | Mix | Violation |
|---|---|---|
| 120025940 | Default | `lost commit` |
| 121006824 | With a loss | `retention` |
| 121009758 | With a loss | `unsaved commit` |

## Leads that nobody has followed up

- A stream notice names the history of its page, while the full sites report only positions. After a memory snapshot, a witness may so [trim one side of a fork](bugs/forced_start_trims_witness_before_generation.md).
- Restored nodes voted for about 70 ms after `select-map` had chosen the other branch. A client's commit in that interval may be lost.
- `SavedCopies` keeps every record on the heap, so a recovery that sets back hundreds of thousands of groups may exhaust it.
- About 20 saved copies were reported during a drain, 50 s after a disk's rollback, although nothing was lost.
- The expiry of idle ids skipped 281 of 2,000 groups, probably during a backup's cut. A backup at each pass could postpone it for ever.
- A certificate with the prefix `tenant/k` can write `tenant/kopra.index.N`, and so register an index under `tenant/`.
- A pinned read that fails on a new connection moves its pin there, but that connection is not announced, so the pin may end after 40 s.
- A retained copy may block a removal while every other disk is full.
- If the commit of a MOVE's flags has an unknown outcome, its claim lasts for 2 minutes.
- `offlineimap` hung four times during faults.
