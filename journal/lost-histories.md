# A safety checker for lost and forked histories

## The problem

The checker kept one list of chosen entries for each group, so any permitted loss was a violation. 31 calls in the tests removed it, and no seed
had a forced start, a rollback of a majority or more than 6 shards. The design review found acknowledged messages that were never applied, in exactly that gap.

## Options

| Option | Verdict |
|---|---|
| A test declares that a group may lose commits | Not built. It excuses a bug that loses more than the fault destroyed, and a seed cannot know what to declare |
| Truncate the list, and undo the queues | Not built. A skipped member still answers snapshot reads from the lost entries, and either side of a fork can win |
| A tree of states with one durable path | Chosen. Each entry is checked against its parent, so nothing is undone |

## The model

`HistoryTree` has every state that a group has had. Each new state must extend the *durable* path. Only a `PermittedLoss` shortens that path, to what the surviving
disks can rebuild: their highest log, or their latest rows if trimmed entries exist nowhere as rows.

`LossTracker` derives the events from the injected faults and the operator's commands. A rollback counts only while a majority lacks votes *at the same time*.
Otherwise two successive rollbacks would excuse a node that had failed to fetch its votes. A run without a loss fault fails if any loss was permitted.

After a permitted loss in a shard, these checks are weaker there:

| Check | Relaxation | Reason |
|---|---|---|
| `commit rule`, `retention` | Skip the entries from before the loss | Their receipts and rows may be gone |
| `agreement` at an accept | Skips voters in an epoch from before the loss; `lost commit` still applies | The others have forgotten their ballots |
| `refused commit` | Skips requests from before the loss that did not survive | A lost state may have refused them |
| `stale read`, `data order` | A read may miss an entry that survived only in a tail, until the next commit | Its proposer may have survived, and does not know of the commit |
| `exactly once` | An action runs once for each entry that sent it | A sender may execute a lost commit again |
| `queue exactly once` | A consumption that the receiver has lost still counts | The sender was told of it |

After a snapshot of memory and disk, the durable path also stops where a voter's log contradicts it, until that voter is repaired.

Not checked: that the reset token changes after a forced start that lost nothing, or after a declared rollback. The checker only permits those changes.
It requires one after a recovery, a restore, a deletion, and a forced start that lost a state which a client had read.
`BackupSimulation` runs under this checker too, with its balances as unmodeled rows. Its own sum checks its messages.

The checker takes about 14% of a run's CPU time, in a profile of 250 seeds.

## Does it find the lost messages?

The checker and the faults ran on the product code of 67bee3aa, with a loss in every seed. That version of the checker matched responses by their rows, since there were no history ids.
It was not committed, so these seed numbers give other runs on any commit.

| Faults | Seeds | With lost messages |
|---|---|---|
| First version | 1 to 1,200 | 1 (1097) |
| Half of the losses in larger clusters roll back one shard | 1 to 2,000 | 4 (60, 932, 1097, 1713) |
| Longer outages, more reboots, and 30% of the runs without other faults | 1 to 1,000 | 7 (168, 431, 453, 489, 671, 690, 810) |

Three of the last seven violate `queue exactly once`, and four `queue order`, because a later message passed the lost one. With the wall-clock steps set to 0, six pass, so they are the review's defect.
Seed 810 loses a message with right clocks; its cause was not traced. With losses in a fifth of the seeds, the rate is about 1 in 700, so the 200 seeds of `mvn verify`
would mostly miss it. With shard generations, none of over 8,000 seeds with losses lost a message.

## What the seeds found in the new design

| Bug | Fix |
|---|---|
| After a forced start, only a witness knew a group's stable position. The resync dropped the last rows for a snapshot that nobody had. The group never served again, and no join of its shard finished | The node waits with its rows, and a forced start goes on from them (`CopyPage.keepLastRows`) |
| A node ignored the clock of a peer whose incarnation was rolled back. With a minority down, its commits waited for ever | `PeerClock` follows any new run |
| A leader repeated a lost ballot, in which a survivor had a mark beyond its log. The mark never cleared | `Repairer.endRepeatedBallot` |
| A watch delivered changes that a recovery had replaced, before it was refused | `ChangeHistory` links only records whose ids match |
| A forced node that ran a recovery gave itself up, and no member could change the map | It stays until the recovery hands over |
| A recovery handed the map to a majority without the system group's rows | It hands over once no admitted member joins that shard |
| `node recover` waited for ever if the first survivor lacked the newest map | It takes the first that has it |
| During a recovery, a lagging survivor dropped the last rows on the word of a witness, and the group came back empty | `Learner.dropsLastRows` |
| A recovery whose map became provisional was never confirmed | `MapPlanner.hasSilentMajority` |

For the first, setting `is_recovering` at the eviction was the first idea. But the forced node drops its rows in its resync, before any map, and the group would wait for a replacement node.

## Wrong guesses

- **The first fix for the lost rows trusted a resync's listing.** That omits unchanged replicas, so a rebooted node without rows waited although three sites had them. One of 2,000 default seeds showed it. The deciding listing is now a full one.
- **Frames in transit survived a rollback of all disks,** and made every node set its data aside. Real connections end with their processes, so the fault now discards those frames.
- **The highest map version is not the live map** after a rollback with a wrong clock, and neither is the last new one. A map from before a loss counts again once a node adopts it.
- **Grants were matched by incarnation,** which a rollback repeats. That gave false `commit rule` violations.
- **The simulated operator restarted nodes that were stuck.** No manual says so, and it hid the first two bugs below. It no longer does.

## Twelve failing seeds

Five of 20,000 default seeds and seven of 2,500 with `-Dkopra.lossProbability=1` failed at 1ba4296b. [Unequal forks](unequal-forks.md) has the four with `replica checksum`.

| Seeds | Cause | Fix |
|---|---|---|
| 21013186 | Rolled-back voters committed under a provisional map. The lost map returned, in which one of them was drained, and that node deleted the last live copy | It sets its data aside (`MapBranches.discardsVotes`) |
| 601778 | The joining member that decided a recovery had the latest rows itself. It searched only its sources, dropped its rows, and emptied the group | It installs its own rows, as a forced node does |
| 600071, 600368, 600871 | A skipped member gave a witness a later stable position between the forced node's resync and the eviction | The forced node restarts after the eviction, and resyncs again |
| 601232, 21001476 | The only other voter of a forced node became empty. The forced node ignored the skipped one, and no map could give that up | The forced node restarts, which withdraws the command |
| 21014325 | The checker, twice. A vote for an erased run was synced 0.5 ms after the rollback, and the next run repeated that ballot. Then the lost map replaced a holder of rows, and `retention` blamed an unrelated record | A vote for entries that only an erased run has sent counts for nothing. After a loss, `retention` checks the records that trim or drop |

Each product fix has a scenario that fails without it. The traces of the stalled seeds gave their causes, but the seeds were not rerun: the restart changes every later draw.

| Option, by reasoning | Why not |
|---|---|
| Set `is_recovering` at the eviction | The group would wait for a replacement node, and a second forced start may not decide in a recovering shard |
| Repeat the resync in the running node | Every role would need a transition from verified to unverified. A restart has that code already |
| A random value in each ballot | A lost ballot can be higher than the new one anyway, so history ids must tell the entries apart in either case |
| Set data aside only if the lost map leaves the node no shard | Built first. A node that keeps another shard would still delete acknowledged commits |

**One check is weaker.** A skipped member can commit until a map gives it up, and those commits are lost with its rows (seed 700087 of the first fix). That group used to stall.
The checker now permits the loss again when a source adopts the eviction, down to what the remaining disks can rebuild, as it does in a recovery.

## Leads from a review

| Lead | Result |
|---|---|
| A restart skips the lease wait for a new reset token | Real. A starting node now treats each nonzero token as new. That costs at most one lease, and only while a peer is silent. A stored flag would avoid even that, but the start-up check adopts maps too |
| `select-map` keeps the reset tokens | Real. Each node that gets the command durably requires new tokens, and the selected side gets it first |
| A snapshot read shows a new token a lease early | Harmless. Tokens are only compared for equality, so an early one costs another resync, whereas a late one could hide a reset |
| A watch of positions accepts a lost pair | Only below the group's position, and it then delivers the latest pair at once, which is true. An exact check needs every past id |

## Open

- A running node reports the branch of a starting one as a conflict until it restarts, if a recovery's executor is lost before it has sent its map.
- A forced node whose majority is down, and not empty, waits for it, and so do the peers that it skipped. Withdrawing is unsafe then: that majority may have chosen the eviction, and both sides would be rebuilt.
  It would also gain nothing. The node has no proof of its disk, so without the command it waits for every voter, as after any reboot during an outage. A restart and a second `force-start` end the wait (`forcedNodeWhoseMajorityIsDownServes...`).
- Restored voters that serve before a lost map returns set their later commits aside. They cannot wait for that map: to them, the rollback equals a power loss with the other nodes down ([the same argument](map-branches.md)).
  The other side may have acknowledged commits too, so one side loses. Saving it by group instead of in `set-aside/` would need an export from a node that is no member; that was not built.
- If a lost map has taken shards from all voters of another shard, all of them set their data aside, and that shard has no survivor.
- By reading: in a forced start, a node whose site the lost entries have demoted drops its rows, so the group may go on from a full site's older ones. Only a recovery keeps them. Forced nodes decide independently, and each would promote another site under one history id.
- A rollback can repeat a ballot, since incarnations are counted. Only the history ids tell its entries apart.

### Failing seeds

With `-Dkopra.lossProbability=1`, none of the 1,500 seeds from 710,001 failed before shards moved through learners. Three of the 3,000 from 720,001 failed after that,
with "Change reset tokens at select-map, ..." applied directly to 830ac85a. 

| Seed | Violation | Cause |
|---|---|---|
| 720349 | `membership convergence` | A group's current rows were lost; see below |
| 720768 | `retention` | The checker. A rolled-back map has a higher version and an older record of the shard, which ended the exemption of a site that was still backfilling. The shard itself had lost one disk. The seed passes with only that change to `ShardEpochs` |
| 722884 | `change list` | The checker; see below |

722884 was an error of the checker. The reader had synced that position, and the leader reported it. A rollback then erased it, and a paused grantor handled the accept, the report and the
reader's old lease request afterwards. The reply names the erased run, so the restarted reader drops it. The checker forgave this only if the grantor had synced before the reader's stop. It now also
forgives an accept that the reader has synced itself, and the seed ends with no violation.

### Five seeds of 32,000

With default settings, one of the 12,000 seeds from 41,000,000 failed on e278982d, and four of the 20,000 from 42,000,000 on ab40d8fd.
Both `lost commit` seeds were first blamed on the restored disks. In both, the cause was the copy of a learner.

| Seed | Violation | Cause | Fix, and the scenario that fails without it |
|---|---|---|---|
| 42015306 | `lost commit` | All voters were rolled back. A learner is no peer of theirs, so no start-up check compared them with its copy. Its cutover started 0.4 s before the new generation, which would have deleted that copy. Its longer log then won the fork against the later commits | A copy stays a learner's until the join has copied it. A source that awaits a generation says so in its listing, and the joiner starts again without the copy. `cutoverAfterARollbackDiscardsTheLearnersCopy` |
| 42008717 | `lost commit` | A joiner had a group's last rows in a recovery, at a site that the lost entries had demoted. It dropped them as any witness does, and the group came back empty | It keeps them, decides like a full site, and is promoted in the recovered state. `joinerOfADemotedSiteKeepsTheLastRows` |
| 42011605 | `false data loss` | The checker. A forced start had given the node up, in a branch of the map with a lower version than the node's own. The checker looked only at the highest version, and at maps from before a loss | It looks at every branch, once a loss of maps is permitted |
| 42011605, with that change | `membership convergence` | `select-map` left a node with no shard, while it waited for leases from before a reset token. Only peers confirm a countdown, so the shard stayed blocked there, and its learner fetched no rows | A node with no peer ends the wait. `nodeThatLostItsShardsWithAnUnconfirmedResetLearnsThemAgain` |
| 41000481 | `progress` | A witness probes before it takes an empty accept of a new ballot, and keeps the result on the heap. The idle replica was evicted before each repeated accept, 66 times, so with a full site down the group had no majority | The probe pins the replica for a lease. `witnessKeepsItsComparisonUntilTheLeaderRepeatsItsAccept` |
| 42003334 | `membership convergence` | See [moves](moves.md#rows-that-only-a-retained-voter-has) | |

The fix for 42008717 first compared the listings with the replica's present position. Pulled rows can be later than every listed header, so a witness kept them (seed 65000675, `convergence`). It now compares the position before any pull.

Each of the first four seeds passes on its commit with these changes. The scenario for 41000481 took three attempts: a mark starts a repair, which pins the replica too.

| Option for 42015306, by reasoning | Why not |
|---|---|
| The controller starts no cutover while a voter awaits a generation | Its reports can be from before the rollback |
| A learner records its sources' progress, as a peer does | It would report the rollback after the voters have committed again, and all of them would set those commits aside |
| The joiner waits for the generation | The system shard may need that joiner to commit it |
| The joiner resets each replica that is ahead of the listings | The feed delivers true entries after a listing, and no source lists a group that only the lost history has |

### Two more, of joiners

On bf102fa1, one of the first 7,000 default seeds from 50,000,000 failed, and one of 3,000 from 60,000,000 with a loss in every run. Both pass with the changes below.

**50004533, `lost commit`.** A joiner copied from a majority that consisted of one peer and the former voter. All voters were then rolled back. The joiner revealed only the peer's rollback,
since it kept no record of a member of its own site. The other two were a majority and committed again. The joiner then became a voter, and its longer log replaced those commits with no saved copy.

A joiner now records the former voter's progress too, so every member of the majority that it counted sets its data aside, and the shard needs `node recover`.
If the map was rolled back as well, the former voter does not contact the joiner. It sets its data aside when the lost map returns, as it already did after a finished move.
`formerVoterThatAJoinerHasCountedStopsVotingWithItsOldData` has both cases.

This has a cost. A former voter used to survive such a rollback, and the recovery saved its later commits as a fork. They are now in `set-aside/`.
With many shards, one of them has nearly always finished its move, which had the same result.

| Option, by reasoning | Why not |
|---|---|
| A new generation restarts each join with no data | A reported copy can end the join before that generation. Provisional maps would also contain joins |
| A join needs a majority without the former voter | A peer that fails during a cutover would leave the shard without a majority |
| Each state records where its generation began | It would detect the fork exactly, but generations have no order, so the longer log would still win |

**60001546, `lost commit`.** In a recovery, a substitute decided that a group was empty. The controller then gave the join back to the owner, which decided the same at a lower position.
No client could see the first state, so the checker was wrong to require it. It now drops a recovered state that no source of the recovery holds, and still requires that state's rows.

The seed also showed that a replaced joiner stopped being a source. If its own source had been destroyed and not yet declared lost, it deleted the last rows.
A live joiner now stays a source (`recoveryKeepsTheRowsOfAJoinerThatItReplaces`). One that is down does not, since the recovery would wait for it.

### Four of 2,000 seeds with a loss in every run

These ran on "Keep a witness's comparison until the leader repeats its accept". The rate suggested a regression, but three of them fail on bf102fa1 too. All pass with the changes below.

| Seeds | Violation | Cause | Fix, and the scenario that fails without it |
|---|---|---|---|
| 63001690 | `stale read` | Restored voters committed 0.2 s after their start. A voter that only the lost map knew still held their leases. No real restore is that quick unless leases are long | After a start without a watermark and with a new generation of the system shard, calls wait until a grant's duration has passed since the start. `restoredVotersCommitNothingWhile...` |
| 63000798, 63001585 | `membership convergence` | A skipped member rebooted. Its resync took no frame of the forced node, whose rollback it had seen. The forced node ignored that report until a map would decide, and the map needed the skipped member | After ten leases, the forced node believes a member that is in a resync. `forcedNodeSetsItsDataAsideIf...` |
| 63000671 | `lost commit` | The checker. A forced node's vote chose an entry of the system group, which nothing announced before a power loss. The skipped members returned, and their committed entry rightly replaced it | Only in the system group, an announced entry may replace entries that are all unannounced. The seed passes with only that change |

The wait first held the generation gate, and then only group messages. Both delayed the elections after a power loss, so the first commit one lease after it took 0.42 s where its test allows one round trip.
Holding only calls costs nothing there.

The ten leases have a risk. If a majority has chosen the eviction and went down before announcing it, both sides are rebuilt, and the shard needs `node recover`.

### Three of 8,000 seeds with a loss in every run

These ran from 65,000,000 on "Wait out a lost map's leases, and end a forced start that blocks a skipped member's resync". Seed 65000675 is fixed, as described above. The other two are errors of the simulator.

| Seed | Violation | Cause |
|---|---|---|
| 65006839 | `membership convergence` | Two rollbacks in a row made all three nodes set their data aside. The simulated operator never puts data back, so no cluster was left. Only the fault that wipes a majority checks for a survivor. Not changed |
| 65008399 | `commit rule` | Two branches of the map gave one member id to two nodes. `GrantTracker` kept the grants to the first, and measured them on the second's clock. `SafetyChecker` now forgets the grants where it resets a reused id |

### Four default seeds from 52,000,000

**52011757, `one map`: two executors of one recovery.** `node recover` sent the whole change to each survivor whose status was `STARTING`, so that it would stop waiting for the lost members.
A survivor that finished its start between the status call and the change executed it too. Two nodes then forced different maps.
By reasoning, they differ in `recovery_member_id`, so the operator would see conflicting maps and need `node select-map`.
The command now sets `LostMembers.is_notification` for those survivors, and they change no map in any state (`notifiedSurvivorExecutesNoRecovery`). The simulated operator does the same, and the seed passes.

**52009527 and 52026300, `false data loss`: the checker.** In the first, the disks of a group's three full replicas were wiped within 1.2 s, while the first of them was being rebuilt.
That node rebooted, and rightly reported that no peer had the rows. In the second, three wipes were followed by three nodes that set their data aside.
An empty disk counts as intact, and the check allowed the report only while some disk was old. It now also allows it while a majority of a shard's sites have lost their data. Both seeds pass.

**52012986, `lost commit`: a fork of the system group after a forced start. Not fixed.**

1. a1, b1 and d1 committed `finalize-upgrade` at position 1 of the system group. c1 and e1 missed it.
2. a1 and b1 went down. d1 was rolled back and forced to start.
3. c1, d1 and e1 committed a repeat of the command at position 1. d1 went down 1.4 s later, before any map had given up a1 and b1.
4. a1 and b1 returned, and d1 set its data aside. a1 became the leader, and c1 and e1 accepted its position 2.

The product is at fault: a forced node votes for any change of the map, and not only for the one that gives up the skipped members. The system group has no fork check, and neither map started a branch.
With the check disabled, the seed violates `mixed histories` in the system group. Both maps were equal here, so a user would have seen nothing.
By reasoning, two different commands would give two maps with one version and one branch id, and one acknowledged command would be lost.
It needs an old disk, `force-start --accept-data-loss`, a map change on each side, and the skipped members' return before their eviction.
A fix would start a branch with each map that a forced node's vote commits, or make that node refuse other changes until the eviction. Neither was tried, and the checker is unchanged.

### Three checks that were weaker than needed

| Check | Was | Is |
|---|---|---|
| `retention` | After a permitted loss in a shard, every backfilling site counted as a holder of rows | Not in a planned move that started after the last loss, from a voter with all its rows. Earlier backfills stay exempt: a lost map can bring them back in any order |
| `progress` | In seeds with timers, the first request came at least two leases after the minority's failure | Groups with no timer due within two leases get requests at once. The others cannot, since a request would help them to fire. All timers share one deadline, where each group had its own |
| `false refusal` | A timer's version refusal could have an empty message in any group | Only after a deletion of the group |

### Rows that only a former voter has

Default seed 40000070 violated `membership convergence` with one lost disk of three. A group's full sites were b and c. c2 had replaced c1 and was backfilling, b1 was wiped, and all hosts lost power.
The resync of c2 lists only the voters, so it found no rows and waited for `force-start`, although the retained c1 had them. Without c2, the system shard had no majority.
No data was lost, but the advised command would have emptied the group.

A resync that is not forced now leaves a backfilling group to its backfill while the shard retains a former voter (`CopyPage.mayBackfillFromFormerVoter`). That replica has no rows to discard.
`voterBackfillsFromTheFormerVoterAfterAPowerLoss` fails without the fix. A reboot of the new voter alone passed without it.

Forced nodes and voters with old rows [now ask the retained members](moves.md#rows-that-only-a-retained-voter-has).

### Lost rows with an intact majority

In seed 720349 both full replicas of a group were rolled back, and a witness that had just joined was not. One full replica was rebuilt. The other passed its resync against the old witness.
Only the new witness knew the stable position, so two things went wrong:

- The remaining replica dropped its rows for the witness's skip. `Learner` refused that only while no other full site was live, but a voter that backfills is live. Two replicas with old rows could also each rely on the other.
  A replica now skips only for a sender that has rows, and asks the full sites otherwise. The latest rows then never have such a sender.
- The backfill never ended, and `node recover` refused a shard with a majority. Nodes now name a group that no voter has supplied for ten leases. The command makes that voter join again in a recovery, which decides as it always has.

| Option | Verdict |
|---|---|
| Empty the group, or go on from older rows, without an operator | The disks with the latest rows may only be unmounted |
| A new decision among the running voters | The recovery already has the listings, the single decider and the new generation |
| An exact report | Needs the same full listing. A false report costs only a reset token (`recoveryAfterAFalseReportLosesNoCommit`) |

`LostRowsScenarioTest` scripts it. The seed itself was traced, and not rerun: the fix changes later draws.
