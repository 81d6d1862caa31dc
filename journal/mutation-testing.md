# Mutation testing of the simulator

## The problem

The first 6,000 seeds found four bugs in a protocol written from nothing. Either the code was good or the simulator was
blind. To tell, I broke one rule at a time in a scratch copy, and ran seeds from 1 until one failed, up to 1,500. The
names follow the model's faulty variants where one applies. No variant is in the product.

## Round 1

53 variants ran, and 47 were caught. Five were missed. A sixth, `no_drift_margin`, failed at seed 181 for another
reason, which was a real liveness bug. Several others needed hundreds of seeds. Nearly all of these break a lease or
ballot rule whose effect lasts milliseconds, and no client read in that window.

## What changed

- **The `commit rule` check** tests the rule itself at each commit, from the lease replies on the wire and the holders'
  clocks. It needs no read. It catches `only_committed_placement` and both `any_ballot` variants, and brought
  `grantor_forgets_grants` from seed 1,031 to 146.
- **Commit probes** read at every site in the instant of an acknowledgement, some of them as a write with a false
  condition. Half of the runs also start with every clock at an edge of the drift. With these, `no_drift_margin` and
  `answer_without_current_read` are caught.
- **Two faults:** old messages are replayed when their receiver starts a ballot, and leaders are lost again and again
  after their entries reached only some voters. I did not measure these two apart from the rest.
- **A scripted test** for `query_highest_position`, which needs three ballots and a stale long tail, and which random
  seeds still miss: `majorityQueryRanksALongTailOfAnOldBallotBelowANewerBallot`. The variant fails it with a stale read.

`grant_before_list` was weakly covered: caught once in round 1, and missed in round 2. My scripted test for it passed
with the variant too, so I deleted it. After a restart the first reply carries the list and no grant, so the window
needs a group load that outlasts a whole lease.

`readThatWaitsForItsGroupDoesNotUseAGrantWhoseListIsUnprocessed` now catches it with a stale read, and needs no restart. A read
that arrives after the list waits behind the mark for the same load, which is why the variant hid. In this test the read
starts the load, of a group whose id is too long for the header cache, and the list and grant arrive meanwhile.

## Results

Each cell is the first failing seed and its check. Round 2 ran the missed and the slow variants again, and two whose
patch had not applied; it also had the membership faults. Both rounds ran before witnesses were left out of entries.

| Variant | Broken rule | Round 1 | Round 2 |
|---|---|---|---|
| `no_fsync` | The WAL never syncs | 1, false data loss |  |
| `report_before_accept` | `Accepted` leaves before the sync | 1, vote before sync |  |
| `promise_before_sync` | `Promise` leaves before the sync | 1, vote before sync |  |
| `no_deduplication` | A known transaction id executes again | 1, refused commit |  |
| `early_witness_trimming` | A witness trims through its commit position | 1, retention |  |
| `gap_below_commit` | A voter is made to skip positions that are not stable | 1, retention |  |
| `commit_notice_any_ballot` | A commit notice applies to entries of any ballot | 7, agreement |  |
| `unordered_accept` | An `Accept` after a gap is appended | 1, agreement |  |
| `keep_old_suffix` | A higher ballot keeps the old tail | 2, agreement |  |
| `duplicate_first_accept` | A repeated first `Accept` truncates the log | 19, agreement |  |
| `partial_first_accept` | The first `Accept` omits the adopted tail | 2, agreement |  |
| `adopt_longest_tail` | The longest tail wins, whatever its ballot | 74, agreement |  |
| `minority_election` | One promise too few elects | 9, agreement |  |
| `volatile_receipt` | A receipt without a mark | 1, vote before sync |  |
| `exempt_adopted_tail` | A leader reads without waiting for its adopted tail | 60, stale read |  |
| `exempt_after_restart` | A restarted leader ignores its tail | 1, stale read |  |
| `replacement_releases_read` | A higher ballot releases a local read | 14, stale read |  |
| `query_replacement_releases_read` | A higher ballot releases a majority read | 1, stale read |  |
| `reader_check_before_wait` | Reader status is not checked again after the wait | 367, stale read | 244, stale read |
| `query_highest_position` | A majority read takes the highest position, whatever its ballot | missed in 1,500 | missed in 1,500 |
| `minority_query` | One reply too few ends a majority read | 6, stale read |  |
| `report_from_one_voter` | One voter's expired grant ends the lease wait | 43, stale read |  |
| `skip_sync_recent` | Grants omit recent changes | 13, stale read |  |
| `skip_sync_stored` | Grants omit stored changes | 1, stale read |  |
| `grant_before_list` | A grant is used before its list is processed | 420, stale read | missed in 1,500 |
| `minority_lease` | One grant too few permits local reads | 1, stale read |  |
| `promise_clears_mark` | A higher promise clears a mark | 5, stale read |  |
| `volatile_mark` | Headers lose their mark | 1, stale read |  |
| `cursor_covers_volatile` | Recovery loses marks, and keeps the cursor | 76, false refusal |  |
| `change_list_lost_on_restart` | Recovery loses the recent change list | 13, convergence |  |
| `receipt_any_ballot` | A mark receipt of any ballot counts | missed in 1,500 | 311, commit rule |
| `vote_any_ballot` | A vote of any ballot counts | missed in 1,500 | 207, commit rule |
| `grantor_forgets_grants` | A restarted grantor assumes no grants | 1031, stale read | 146, commit rule |
| `ignore_received_tail` | A reader ignores its tail | 1, stale read |  |
| `skip_invalidation` | Commits never wait for readers | 9, stale read |  |
| `only_newest_placement` | Only the newest placement's readers count | 16, stale read |  |
| `only_committed_placement` | Only the committed placement's readers count | missed in 1,500 | 25, commit rule |
| `no_drift_margin` | No margin for clock drift | missed in 180; then a real bug ended the run | 18, stale read |
| `lease_from_receipt` | A lease counts from the reply's arrival | 19, stale read |  |
| `grant_any_incarnation` | A grant to an earlier incarnation is used | 7, stale read |  |
| `ballot_reuse` | A restarted node keeps leading in its old ballot | 2, agreement |  |
| `no_base_position_check` | A stale base position commits | 1, base position |  |
| `unrecorded_refusal` | The refusal of a resend is not logged | 4, refused commit |  |
| `answer_without_current_read` | A failed condition is answered without a current read | missed in 1,500 | 311, stale read |
| `unknown_as_refusal` | An unknown outcome is reported as a refusal | 1, refused commit |  |
| `no_high_water_mark` | A receiver ignores its high-water mark | not run | 4, queue exactly once |
| `no_predecessor_check` | A receiver ignores a message's predecessor | not run | 4, queue order |
| `early_row_drop` | A demoted replica drops its rows at once | 1, retention |  |
| `demoted_replica_counts` | A demoted replica counts for the stable position | 58, retention |  |
| `applied_before_sync` | An applied position is reported before its sync | 1, retention |  |
| `snapshot_without_entries` | A snapshot omits the entries committed meanwhile | 30, replica checksum |  |
| `no_tail_repair` | Tails are not repaired in the background | 5, convergence |  |
| `assumed_votes_held` | The first bug of simulator.md, restored | 2, convergence |  |
| `id_floor_ignored` | An id below the floor executes | 888, exactly once |  |
| `watch_gap` | A watch reads overwritten history | 6, watch |  |

membership.md has the variants of the membership rules. Not tried: the model's
`volatile_gap_end`, `partial_invalidation`, `query_clears_mark` and `holder_defines_session`.
