# Only a fault or a command excuses a lost commit

## The problem

A review of the checks of 0.6.0 found nine rules that could hide a loss, and three checks that could hardly fail. The worst: a node that set its data aside by its own decision
*permitted* a loss, and the simulated operator's `recover` then excused whatever that disk had held. Seeds passed while the product discarded acknowledged commits, and testers then
lost rows on real processes with schedules that the simulator accepted or could not run. [Lost histories](lost-histories.md) describes the model that this tightens.

## The rules

| Rule in 0.6.0 | Now | Test with an invalid history |
|---|---|---|
| Setting data aside counts as a wipe | Each emptied disk has a `WipeCause`. Only a fault or a command excuses a loss; data that a node sets aside is a survivor. One exemption, below | `rejectsARecoveryThatEmptiesAGroupWhoseRowsANodeHasSetAside` |
| `recover` gives up every empty node | A set-aside source stays a survivor of that recovery, also after the map has replaced it | `ExemptLossScenarioTest` |
| An eviction measures the disks again | Rows that a survivor has dropped since the command still count, and the map must evict a source | `rejectsTheLossOfRowsThatASurvivorHasDroppedBeforeAnEviction` |
| A loss in one shard excuses forks and divergences in all | By shard, from the fork messages and the scrubber's WAL records. So is `procedure version` | `rejectsADivergenceAndAForkInAShardWithoutAPermittedLoss` |
| Two messages with one action pass if it runs twice | Each consumption is matched to a sending entry, by the generation, proposer and position in the receiver's high-water mark | `matchesEachConsumptionToOneOfTwoMessagesWithTheSameAction` |
| "No peer has the current rows" passes if any shard has lost disks | One of the node's own shards must have, and some group's stable rows must be on no source | `rejectsAReportOfLostRowsWhileASourceHasThem` |
| An eviction in any branch lets an intact node set its data aside | Only one in the latest map, or in the last map that was delivered to that node | None |
| A lost map may replace unannounced ones after any loss | Only after a forced start | `DurabilityCheckerTest` |
| A recovered state that no source holds is dropped | Only if no response has named it | `rejectsASecondRecoveredStateAfterTheFirstWasServed` |

One more was found on the way: a forced start excused whatever a majority *with an empty member* lacked. By reading, that hid `forced_start_drops_demoted_site_rows`.

The trace test now looks for the text that an `Accept` really prints. `progress` follows `TRANSACTION_ID_TOO_OLD` with a new write, which must succeed. CI's seeds must reach a
recovery, a forced start, a deletion and a lost commit. They need not reach an eviction or a conflict of maps: 250 runs with a loss had 17 and 1, and CI has about 40 such runs,
so the requirement would fail many redraws. Scripts cover both.

## Two new checks

`DiscardChecker` is independent of the durable path. It computes which announced entries the disks can rebuild: those in some replica's rows, and those that retained entries lead to from
there. A fault or a command excuses exactly the difference that it makes. At the end, every other entry must be on a disk or in a complete saved copy (`unsaved commit`).
`deleted disk` applies the same test when a removed node deletes its data, which the simulator used to treat as setting it aside. Copies are matched by history id; only `ForkSimulationTest` compares their rows.

## New faults

| Fault | What it needed |
|---|---|
| Two restores in a row, also of the disks that the first one replaced | A copy from before an earlier loss used to become a wipe, since the checks could not follow batches that return. They now capture their state of a disk at each loss, and such a restore switches to it |
| A withdrawn forced start | A restart within three lease durations of the command |
| A reboot in a backfill, with a minority down, mostly with a forced start | Stalled row transfers until the reboot |

## Does it find the bugs of 0.6.0?

`ReportedLossScenarioTest` has the testers' schedules and no assertion of its own. Both columns ran on the product code of c308b580, the second with `countsAllDisks`.

| Bug | Checks of 0.6.0 | These checks |
|---|---|---|
| `forced_start_during_backfill_empties_groups`, `withdrawn_forced_start_empties_groups` | `commit without majority`, but no seed had the schedule | The same |
| `latest_disk_is_set_aside_when_put_back` | Pass: the second restore is a wipe | `lost commit` |
| `forced_start_drops_demoted_site_rows` | Pass | `lost commit` |
| `two_rollbacks_set_all_data_aside` | Pass: the second restore is a wipe | `membership convergence` |
| `lost_map_sets_restored_voters_aside`, `lost_map_leaves_shard_without_survivor` | Pass | `convergence`: the replicas lack a commit that had to survive |
| `forced_start_forks_shard_map` (in `FailingSeedScenarioTest`) | One seed of many thousands | `unsaved commit` |

| Random seeds on c308b580, each with a loss | Failures |
|---|---|
| 100 from 71000000, with only the three new faults | 5. Three with a reboot in a backfill violate `commit without majority`; two with successive restores leave every node empty. Not traced further |
| 210 from 70000000, with the old faults and the default checks | 0 |
| 70000014, 70000025 and 70000208, which the review had named, with `countsAllDisks` | All three, `lost commit` |

Not found, and not findable: `recover_gives_up_returned_node`, `recover_cannot_name_first_member` and `recover_wait_never_returns` are in the command line, which the simulator does not run.
`restart_forgets_emptied_groups` is a counter that no check reads. `procedure version` is exempt after a loss of maps, so it misses `lost_map_reverts_procedure_version`. The k3 snapshot is a permitted loss.

## What stays exempt

Since [every disk is compared before its discard](bugs/detected_rollback_makes_no_saved_copy.md), one case remains: an entry that a fault has left only in tails. `-Dkopra.countsTails=true` ends it.
Take a tail whose entry a rollback has taken from the other voters, and one whose proposal has failed. Every disk is the same in both runs, so a node that saved the first would report a loss after ordinary elections.
Runs that start before cluster version 3 keep the three exemptions below, since the fixes need that version. So does the system group, whose maps have their own checks.

Ending the exemptions showed two errors of the checks, which now permit these losses. A lost commit must still be in a saved copy.

| Seed or test | Rule |
|---|---|
| 79000238, 79000414 | An old disk that leaves its shards to a majority which no peer contradicts is no survivor. That majority may have been rolled back too, which no node can know |
| 78000178 | A forced start also counts the joining members, whose stable position can show that rows are lost |

`select-map` had two more exemptions for a while: it excused every earlier entry of the system group, and it let a joiner of the selected map decide a shard's history.
A second reader removed both, since the scenario tests and seeds 1 to 1,200 with a loss did not need them.

`-Dkopra.countsAllDisks=true` used to end those three, each for a bug that was then open.
With it, 8 of 200 runs with a loss failed after most fixes of this release, and with the learner's patch (from 73000000), and 1 of those also without it. CI has about 40 such runs.

| Exemption | What the strict check finds |
|---|---|
| A rolled-back disk that its node sets aside counts as wiped | If a joining member proves the rollback of a majority, those voters still set their rows aside, and `recover` empties the groups (73000037, 73000157; `joiner_sets_restored_voters_aside`). A disk from a history that an earlier restore gave up goes to `set-aside/`, with no saved copy (73000060) |
| The copy of a member that is no source of the shard need not be saved | After a rollback of all voters, a member deletes a shard with the last copy of a commit (73000087, not traced further). So does a learner; see [learner_discards_last_copy](bugs/learner_discards_last_copy.md) |
| Entries that only a tail holds, or only a log whose stable rows are lost, need not be saved | A recovery skips a witness past its whole retained log (73000085). A forced node empties a group whose only entry is in its own tail (72000030). After a rollback with skewed copies, a higher ballot overwrites a tail (74000188), which no node can tell from an ordinary election |

The third was a default at first, since 210 runs with a loss on c308b580 passed with it. It then failed 5 of 1,450 runs with a loss, which would have failed about one redraw of CI's seeds in eight.

## The seven seeds

Any change of the protocol redraws a seed, so `FailingSeedScenarioTest` has their schedules. Each of its six scripts fails on c308b580. The seventh seed, 53054475, is [replace_after_recovery_stops_nodes](bugs/replace_after_recovery_stops_nodes.md).

- 53023754 took two attempts. Eight variants with one cutover all passed. The trace showed that the joiner had seen the lost incarnations in an *earlier* cutover, which the operator had cancelled.
- 53024821 was an error of the checks. Keying the terms by machine only moved it to a false `lost base`, since the first holder's replicas were forgotten. A disk whose member id is reused now gets an alias.
- 53058513 fails earlier with these checks: an unforced peer that the lost entries had demoted dropped position 67, which only the skipped member also had.

## Failing seeds of the default mix

A second reader traced these. They are from about 4,000 seeds from 81000000 on 88fea6c2, and 20,000 from 82000000 (13 failures) on efa7d4f5. No product code was changed for them.

| Seed | Violation | Wrong | Cause | State |
|---|---|---|---|---|
| 81004159, 82000963 | `false data loss` | Checker | Restored full sites lack a group, and only a joining witness has its stable position. The report is true, but the check ignored joiners | Fixed; both seeds pass. `ExemptLossScenarioTest.forcedStartReportsTheLostRowsThatOnlyAJoinerProves` |
| 82001311 | `convergence` | Product | `Resync.listsJoiners` depends on `needs_reset_token`, which the token's commit clears even if the resync is unfinished. After a restart the forced voters omit the joiner, which becomes a voter with a state of the lost history. In the script, reads at two sites then fail with `UNAVAILABLE` until a write | Open, `restarted_forced_start_omits_joiner`, with a test. A fix needs a flag that lasts until the resync ends |
| 82003977 | `reset token` | Product | Only its proposer publishes a map. `declare-rollback` committed, its proposer had an unknown outcome, and no node adopted the map until the next change, 11 s later | Open, `committed_map_stays_unpublished`, with a test. The command has reported an error, and a late reset is safe |
| 82007707 | `membership convergence` | Product | `CopyPage` computes `isLost` before `ignoreOtherHistories`. A forced node needs a group's rows, and the only source with rows has a conflicting history. The group is neither lost nor copied, so the node lists it forever and stays `starting` | Open, `forced_start_relists_forked_group`, without a test |
| 82005958 | `membership convergence` | Product | At cluster version 1, two disks contradict each other and the third voter is empty. Matched by its statuses, not traced | Open, `contradicting_disks_wait_before_finalize` |
| 82005335 | `commit rule` | Checker | `GrantTracker` kept grants of 7.2 s to a joiner's incarnation 2. A total rollback at 9.4 s made that number recur, with an earlier clock, so they counted at 18.3 s. The grants of the running process had expired | Still fails. Adding joiners to `rolledBackIncarnations` did not help |
| 82008557 | `unsaved commit` | Checker | All three full sites were wiped while one witness retained position 1. It made its trim durable 0.2 s later, for a stable position from before the wipe. The check excuses only what a fault destroys at once | Still fails |
| 82003250 | `unsaved commit` | Probably the checker | After two rollbacks, `recover` empties the system group while its executor, a former voter, has older rows of it. Nodes save no replica of that group, and the executor has the later map. Which disk last had position 1 was not confirmed | Still fails |
| 82013955 | `lost commit` | Product | Two forced full sites recover one group at once. c1 skips to position 3 and pulls b1's old rows for it; b1 lists that position and installs the same rows at 4. With the check bypassed, b1 serves position 4 and c1 position 3. Both have the rows of position 1; whether they converge was not established | Open, `forced_voters_recover_at_two_positions`, without a test: one script did not reach the race |
| 82016422 | `unsaved commit` | Undecided | A learner has the last rows of a history that a total rollback has ended. 0.1 s later it drops them for a skip to position 17 of that same history, and saves no copy. The skip predates the rollback, so the learner may be unable to know | Still fails; a lead for `learner_discards_last_copy` |
| 82015510, 82017240 | `node failure` | Checker | `ShardEpochs.getSite` throws `NullPointerException` for a member id whose site it lacks. In the first, a new member's first group record follows a `select-map`. Why the site is missing was not traced | Still fail |
| 82016715 | `lost commit` | Undecided | After two restores of all ten disks, a rollback of three of the group's five voters, and forced starts of all, the voters have two histories. The three reset to the position 17 of an unrestored voter, while the check requires another history through position 8. Whether they saved theirs was not checked | Still fails |

## Wrong guesses

- A returned disk first withdrew the excuses of everything that any disk held. That blamed the product for a copy on an exempt member (71000111). It now withdraws only what that disk adds.
- A returned disk can also *remove* rows, if its history had dropped them (72000055).
- Restoring any history was first on for the old faults too. CI's seed 138 then failed with `two_rollbacks_set_all_data_aside`, so it waited for that fix.
