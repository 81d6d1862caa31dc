# Forks that the outage record hides, and rows that the scrubber rejects

## Four seeds that violated `replica checksum`

None had differing rows. The check counted fork reports too.

| Seeds, at 1ba4296b | Cause | Outcome |
|---|---|---|
| 21006209, 21006795 | A recovery or a forced start installed older rows with their older outage record. A witness of the lost state then looked like another side | The recovered state takes the lost state's record. Both seeds pass with only that change |
| 600092, 600400 | A joiner copied commits. The voters were rolled back and committed others, and `node recover` kept the joiner and one voter | A true fork, which was saved and reported. The check was wrong |

`ForkChecker` replaces that check in runs with a loss. Two checksums of one history id must be equal, and each rejection must be between two branches of the checker's tree.
It was not run on the last two seeds themselves. `RecoveryForkScenarioTest` scripts all three cases.

## A side that only a former voter holds

A node that was cut off with one side, and whose shards moved meanwhile, deleted that side when it returned. `MovedForkScenarioTest` showed it in five of five schedules.

| Option | Verdict |
|---|---|
| Keep the data if the node sees a voter's rollback | It is no longer that voter's peer, and the restored WAL may have passed the lost one |
| The learner reports a fork between its sources | Covers only a former voter that runs during the move |
| Compare before the deletion | Built, as `ReleaseCheck`. It sends only the groups with retained entries or an absent site, so a healthy move costs one scan of the headers |

A group is saved if a voter's history conflicts with it, or a majority's logs all end before its commit. A leaving member that runs is removed only after its checks. A run without a permitted loss now fails if any node counts a conflict.

## Logs of unequal length

The [outage record](fork-handling.md#detection) misses a fork if both sides have the same outages. By reasoning, the realistic case is a restored leader: its clock has stood still, so for 0.7 s it takes every peer for present.
`UnequalForkScenarioTest` prolongs that time by letting only heartbeats pass. It showed a lost commit without a report, and mixed rows after a shard copy and after a snapshot transfer.

**Mixing is fixed exactly.** Rows are combined only with an entry that names their history id as its previous one.

**Exact detection needs unbounded state.** Let a leader send n entries to a voter whose replies are lost, and then trim them. The voter may hold any of the n states, or a forked state at any of those positions.
The ids depend on the clients' transaction ids, since a memory snapshot repeats every other input. To tell the cases apart with a bounded error, the longer side must keep Ω(n) bits. So a bounded state must miss forks, or save data that was not forked.

| Option | Verdict; only the last two were built |
|---|---|
| Store the id of every position | Exact, but a write for each commit, and no time at which an id may go, since witnesses acknowledge nothing |
| Search the transaction records | They omit deliveries and placement changes, and end with the deduplication window |
| For each site, the last position that it proposed | Exact unless the restored node leads both sides, which is the realistic case |
| Save only after seeing the rollback | Only the restored node can see it, and it stops at that moment |
| Record the id before the latest outage | Kept. It costs 6 bytes in a state that has an outage, and verifies every group that was not written within 0.7 s of the failure |
| Save what a skip or a trim discards without proof | Kept, with the rule for tails: only after a reconnection, and reported only if a voter is rebuilt |

The copy is made from a store snapshot after the discard, so no vote waits for it. [docs/forks.md](../docs/forks.md#limits) lists when it is not made.

Its price is false reports. In 120 seeds from 31,001,000, with 2,319 faults and no memory snapshot, it saved 76 copies and reported 35. The rule for tails reported 53. Three filters bound them:

- A site that the state records as absent has not voted for it. A joining site now counts as absent too.
- A new shard generation excuses the discard. Without that, both recovery scenarios reported the entries that the operator had given up.
- A witness's trim in the ballot of its entries needs no proof.

One disk replacement within ten minutes of a restart still left reports, hundreds in a test with five sites. The time since the reconnection was the only criterion.
The window now closes once all voters of the shard have answered together for a lease (`RollbackSuspects`). A rebuild that overlaps a node's outage still gives false reports.

My first version cleared each voter by its own answer, and lost a commit in `ForkSimulationTest`. A restored leader does answer the peers of its own side, until a node of the other side returns.

I first guessed that a resync saved nothing because a new peer counts as responsive. The cause was that `LocalVoter.findVoters` is null until the disk is verified.

## Rejected rows

A rejected replica served its rows until it had saved them, which a full disk delayed for ever. Discarding first and saving from a snapshot would lose them in a crash, and with two full replicas they may be the right ones.
So the header has a third state: the rows are in the store, and nothing may read or replace them. A transaction that has pinned them before the rejection still reads them.

An incremental backup skips a group whose position and id are unchanged. It cannot ask for the findings, which an operator may have acknowledged. The rejected node now has the group commit an empty entry, and repeats that across restarts.

## Faulty variants

| Variant | Caught by |
|---|---|
| Recovered rows keep their own outages | `false fork`, in `RecoveryForkScenarioTest` |
| The outage's base id is not compared; no save before a skip | `UnequalForkScenarioTest` |
| A copy's source, or a snapshot's receiver, does not compare ids | `UnequalForkScenarioTest` |
| No save before a trim | `UnequalForkScenarioTest`, only in the case that withholds every `Learn` from the witness |
| A full disk goes on serving; no empty entry; no resumption after a restart; the rejection or the cleanup deletes the rows | `RejectedRowsScenarioTest` |
| A resync replaces rejected rows; a save ends after one page | `RejectedRowsScenarioTest`, once extended for them |
| A conflicting message is admitted; a rejected replica rejects others; a reset without a save; the priority ignores rows; a save omits stored entries | `SavedCopyScenarioTest` |
| A witness trims without a comparison; every voter is a suspect | `SavedCopyScenarioTest`, in tests written for them |
| No check before a release; it saves every group; a joiner reports no fork | `MovedForkScenarioTest` |
| Answers never close the window; one voter's answer clears it | `SavedCopyScenarioTest` |
| A save omits the entries on the heap | `ForkSimulationTest` |
| A rejected side of a fork takes no mark | `rejectedReplicaServesNoLocalRead…`. The first test for it sent one read, which lacked the clock evidence to be local |
| `RowReplay` compares no history ids | `RowReplayTest` |
| No empty entry, with a real incremental backup | `RejectedRowsBackupTest` |
