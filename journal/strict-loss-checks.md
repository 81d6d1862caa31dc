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

These are from about 4,000 seeds from 81000000 on 88fea6c2, and 20,000 from 82000000 on efa7d4f5. Seeds from 91000000 on had a loss in each run, on later commits.
Any change of the protocol redraws the seeds. Each was traced on its own build, and passed there with the fix, unless its row names a script.

| Seeds | Bug of the product |
|---|---|
| 82016715 | [forced_majority_commits_on_lower_side](bugs/forced_majority_commits_on_lower_side.md) |
| 82007707 | [forced_start_relists_forked_group](bugs/forced_start_relists_forked_group.md) |
| 82013955, 91001905, 91001940 | [forced_voters_recover_at_two_positions](bugs/forced_voters_recover_at_two_positions.md). The trace of 91003437 matches it |
| 82001311 | [restarted_forced_start_omits_joiner](bugs/restarted_forced_start_omits_joiner.md), by its script |
| 82003977, 5500100 | [committed_map_stays_unpublished](bugs/committed_map_stays_unpublished.md), by its script |
| 82005958 | [contradicting_disks_wait_before_finalize](bugs/contradicting_disks_wait_before_finalize.md) |
| 91000251, 93001171 | [resync_discards_last_entries](bugs/resync_discards_last_entries.md) |
| 91001722 | [learner_resets_without_save](bugs/learner_resets_without_save.md) |
| 52181 | [recovery_joiners_wait_for_each_other](bugs/recovery_joiners_wait_for_each_other.md), by its script |
| 92001501 | [recovery_executor_removes_itself](bugs/recovery_executor_removes_itself.md) |
| 91003656 | [forced_node_blocks_backfill](bugs/forced_node_blocks_backfill.md), by its script |
| 95005107, 95014041 | [promoted_witness_skips_last_entries](bugs/promoted_witness_skips_last_entries.md) |
| 95006451, 101001836 (default mix) | [old_disk_waits_for_backfill](bugs/old_disk_waits_for_backfill.md) |
| 95013232 (default mix) | [recovery_hands_map_to_group_without_rows](bugs/recovery_hands_map_to_group_without_rows.md) |
| 101001048 (default mix) | [learner_trims_after_failed_row_transfer](bugs/learner_trims_after_failed_row_transfer.md) |

| Seeds | Error of the checks | Rule now |
|---|---|---|
| 82016422, 82008557, 91000426, 92000108, 93002290, 94001350 | A node discarded its copy just after a fault, on a holder's word from before it. No node can tell that run from one in which the discard came first, and that one passes | `PendingDiscards` excuses a trim, a drop or a release that the same process could have decided before the fault, for only the entries in the destroyed rows |
| 96001288 | A demoted site synced the drop of its rows 0.4 ms after a rollback, on a notice from before it. That rule knew only drops with a skip | It also covers a site whose demotion was stable in a notice from before the fault, until it syncs a new generation |
| 95012944 | A former voter had finished its release check before the fault, and synced the deletion after it. A stable group needs no reply in that check | It also covers such a group, if the process had saved the releasing map before the fault, and the generation is unchanged. Otherwise see [release_check_outlives_recovery](bugs/release_check_outlives_recovery.md) |
| 97100195 | A witness trimmed on a notice that was in flight when both full sites were wiped | A delivered stable position counts as from before the fault if its sender had sent it to that process by then. That ends with a new generation, or when the sender's next process sends one |
| 95009175 | An entry of the system group needed one voter's rows and another's log. The rollback of the first restored a map in which the second was a joiner, so no fault was charged with the entry | A fault always excuses what no disk can rebuild after it |
| 82003250 | A former voter deleted the last rows of the system group. The exemption for members that are no sources had used a rolled-back map | Its release excuses that group's entries from before the last loss |
| 91002153 | A skipped member's entry replaced an announced one in the system group, whose map all members had saved | Permitted after a forced start, if the next map descends from the replaced one |
| 82005335 | Grants to a joiner's erased incarnation counted for its repetition | Grants end when their holder's disk loses batches |
| 82015510, 82017240 | `select-map` made an empty node sync its first batch, so the checks followed its disk as member 0 | A disk is followed from its first batch with a member id |
| 81004159, 82000963, 91002122 | A true report of lost rows rested on a joiner, or came from a former voter | Both count |
| 96000592 | After successive restores, a single site repeated an incarnation, which no peer could tell it. The earlier disk returned, and replayed an unsynced entry under a ballot that the replaced history had used too | A permitted loss by a returned disk ends the ballots of the incarnations that both histories have started since they split |
| 96002524 | A node had begun to discard its disk, on the word of a peer that was rolled back just afterwards. It answered as an empty node, so that peer's report of lost rows was true | A report need not count a disk with a durable decision to discard it. Its commits must still be saved |
| 92000149 | A lost map had ended an intact node's votes in a shard, and the surviving one named it as a voter | It may be rebuilt. That excuses no loss |
| 92000508 | `recover` met a later map than its node had at first, and reset one more shard | That shard may have a new token |
| 93002683 | A lost map returned with its unfinished recovery | That requires no second token |
| 93002410 | An eviction went unnoticed, because a lost map had a higher version | A new epoch counts too |

A release counts only the replies to the last comparison that its process has requested.

`LostMapRulesTest` and `ShardEpochsTest` test the last four rules, and `LostHistoryCheckTest` tests the report of a former voter. Each has an accepted and a rejected case.

Seeds 94002175 and 93000049 show [silent_joiner_brings_lost_history](bugs/silent_joiner_brings_lost_history.md), which is fixed only in part. They were not run again.
Seed 98501645, with a loss on fd6dc122, violated `progress` through a part of it that is now fixed.

Seed 94002708, with a loss on 4fc932f9, still violates `lost commit`, and is not decided. Restored voters committed, and a lost map then returned with a voter that had a longer log.
The shorter side was reset for it. The product may be unable to avoid that, as in `both_map_branches_accept_commits`, but the checks permit no loss there.

On 8aa7df5c, 4,000 default seeds from 95000000 passed, and three of 3,000 with a loss from 96000000 failed. Those are errors of the checks, and are in the table above.

Seeds 94004349 (`unsaved commit`, on 4fc932f9) and 92001792 (`false data loss`, on e2c1cfca) failed with a loss before the last fixes, and are not traced.

Of 3,750 seeds with a loss on the commits between these fixes, 7 failed. Afterwards, 1,600 with a loss and 950 of the default mix had no failure; 400 and 200 of them ran on the last commit.

These seeds fail with a loss on dab3dba1. Each was traced there, and no check was changed for them.

| Seed | Violation | Verdict |
|---|---|---|
| 111003081 | `membership convergence` | A bug of the product: [forced_start_waits_for_returned_joiner](bugs/forced_start_waits_for_returned_joiner.md) |
| 111002232 | `unsaved commit` of the system group | An error of the checks. A forced node continued that group without its rows, and the witness dropped position 3, which only its log had. The forced node had already saved that position's map. The rolled-back disk with the rows through position 2 was set aside 0.9 s later, which excused only what the disks could still rebuild |
| 111003690 | `unsaved commit` of the system group | An error of the checks. After a rollback, three voters committed a map with a new generation at position 3. One got its earlier, longer history back 0.2 s later, and the other two were forced and took that. A later map gave the shard a new generation and reset token |

Nodes deliberately save no copy of the system group, which only repeats the shard maps (`OverwrittenEntries.hasUserData`). The check still requires one, and excuses only particular orders of faults and discards.
It visits the groups in the order of their ids, so in both runs the clients' groups had passed it. The audit of rows follows that check, and did not run.

These fail on b39075d1, and were traced there. Those from 120000000 are of the default mix, and those from 121000000 have a loss.

| Seed | Violation | Verdict |
|---|---|---|
| 120003445 | `false fork` of the system group | An error of the checks. A forced node continued that group without rows at position 2, where a skipped node had committed an entry. The two states conflict, and one is rightly rejected, but `ForkChecker.precedesNode` takes the recovery for a successor of that entry. In a scratch build without that one requirement, the seed passes all other checks |
| 120004601 | `convergence` | A bug of the product: [interrupted_resync_keeps_demoted_rows](bugs/interrupted_resync_keeps_demoted_rows.md). It needs no loss of disks, and loses no data |
| 120007058 | `vote before sync` | An error of the checks, which needs a rollback of the leader and a slow sync. After the rollback, one sync made the accepts of rounds 1 and 2 durable, and the acknowledgement of round 1 then left. `ConsensusChecker.countVote` ignores a vote for an erased proposal, and `checkReceipt` then looks only at the latest accepted ballot. In a scratch build that accepts the acknowledgement of such a durable vote, the seed passes all checks |
| 121000319 | `lost commit` | A bug of the product: [missing_shard_copy_sets_last_rows_aside](bugs/missing_shard_copy_sets_last_rows_aside.md) |
| 121001141 | `membership convergence` | The open bug [recover_needs_lost_system_group](bugs/recover_needs_lost_system_group.md) |
| 121004520 | `vote before sync` | The same error of the checks as 120007058, with rounds 2 and 3. It passes in the same scratch build |
| 121005519 | `lost commit` of the system group | Probably an error of the checks. All voters of the system shard were rolled back, and committed two maps. `select-map` chose the other branch. Three of them accepted position 3 on their own history, and restarted on a peer's proof of the rollback before the leader had a majority of acknowledgements. After forced starts they took the selected branch's 13 entries. In a scratch build without `lost commit` for that group, the seed passes all other checks. The restored nodes voted for about 70 ms after the selection; whether a client's commit in that interval could be lost was not tested |

## Second reading of the last changes

A model that had written none of them read each change to the simulator or to an existing test since 9d580d6d.

| Change | Verdict |
|---|---|
| A demoted site's drop (96001288) | Right, but too loose. It also excused a drop after the process had synced a recovery, and so knew of the loss. Narrowed |
| A notice in flight (97100195) | Right, but too loose. It compared only positions, so a dropped notice excused one from the rolled-back sender's other history, or one after a recovery. Narrowed. A repetition by the same sending process is still excused |
| A release without a comparison (95012944) | Right. The node has no sign of the loss before a new generation. It would miss a node that omits a stable group although the generation had changed before the fault |
| What no disk can rebuild (95009175) | Right: it excuses only the exact difference that the fault makes. It now has a test of both cases |
| Repeated incarnations (96000592) | Right. The two entries are never on a disk together, and the rule needs a permitted loss |
| A discarding disk (96002524) | Right. The reporter cannot tell it from an empty one. The rule ignores why the node discards, which `false data loss` and `unsaved commit` still check |
| Only the last comparison counts | Stricter than before |
| `pinEndsWithTheNodeThatHasForwardedIt` | The old test was wrong: its read moved the pin to a live connection. The new one allows 42 s instead of 60 s |
| `newClientIgnoresTheOnlySeedOfAnotherCluster` | The old fake executed batches that a real node refuses. The test still shows the bug |
| Fake reports in `MapPlannerTest` | Right. A new test covers a member that is not ready |
| Fake reports in `OperatorChangeChecker` | They no longer had a leaving member that is still erasing. It now plans with both reports |
| `bothSidesOfAContradictionStartIfTheyAreForcedInTurn` | Stricter: a full audit replaces the wait for the start |
| Tests of indexes, leases and a full disk | As strict. The fixed cases of `KnownBackupBugsTest` are in `RestoredIndexesTest` |

Four faulty variants of the product ran against these checks. `unsaved commit` found a release check that outlives its generation, and a promoted witness that skips its entries.
The tests' own assertions found a trim on every stream notice, and a pin that never expires. The two narrowed rules were shown loose by invalid histories, not by a variant.

With the narrowed rules, 1,400 seeds with a loss (400 from 98500000, and 1,000 from 98501000) had no `unsaved commit`. Seed 98501645 violated `progress`, also on 81f574bd. It was a part, now fixed, of [silent_joiner_brings_lost_history](bugs/silent_joiner_brings_lost_history.md).

## Wrong guesses

- A returned disk first withdrew the excuses of everything that any disk held. That blamed the product for a copy on an exempt member (71000111). It now withdraws only what that disk adds.
- A returned disk can also *remove* rows, if its history had dropped them (72000055).
- Restoring any history was first on for the old faults too. CI's seed 138 then failed with `two_rollbacks_set_all_data_aside`, so it waited for that fix.
