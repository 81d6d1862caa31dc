# Moves and rebuilds that cost no vote

## Problem

A [join](membership.md) copied logs and rows together, and its site had no vote until both had arrived. With two of five sites down, a moving
shard of 1 GiB refused writes for 10.7 s. At 15 GB a shard, that is half an hour. Rows also had two protocols, one for joins and one for catch-up.

## Design

The plan had two kinds of join: a cutover that ends with rows, and a rebuild that votes without them. The [model](learner-model.md) showed that
any join may vote without rows if the release waits. So there is one kind:

| Step | In the map | What happens |
|---|---|---|
| Learn (planned moves) | `learner_ids` | Passes copy the logs, a feed brings new entries from the site's voter, and `RowFetcher` brings the rows |
| Join | `joins` | As before: a majority lists its headers, and leases end. It copies logs only, and flags each group that lacks rows |
| Backfill | `backfills`, `retained_member_ids` | The member votes and fetches the flagged groups. The shard's last backfill releases the former voters |

**No rule of safety depends on the learner's progress.** Its data is a lagging replica, which a join could always start from. If its report is outdated,
the join drops some rows and the backfill fetches them again. So rules 1 to 4 of the model only save copies, and the time without a vote does not
depend on the rows. A current learner reports its copy and its rows together, and its shard never shows a backfill.

| Decision | Reason | Rejected |
|---|---|---|
| The voter buffers commits, and the learner polls | Needs only a commit listener. A lost entry is a gap, which costs one group's rows | Holding the stable position for hours, which signals outages. Pushing, which races with the pulls of logs |
| A cutover lists only groups stored after a cursor, undecided ones, and those that the last pass left unresolved | A complete listing takes a round trip for 512 groups | Lowering the cursor instead of naming groups. Witnesses omit changed groups, so it would never advance |
| A group is unresolved while some voter lacks its log | The new member must put it in its change lists. The model has no such rule | |
| A generation is stored with a learner's copy. Another one deletes the copy | It also covers a learner that was down during a recovery | An epoch for each learner in the map |
| A recovery makes learners and retained members its sources | They may have the last rows, and then hold no commit that it lacks | Restarting the learner (rules 13 and 14), which throws those rows away |
| A voter that backfills is no source for admissions and `recover` | Otherwise a third empty disk is admitted, and its groups have no rows for ever, with no command to end that | |
| A flag in the header, with its own work index | Counts and resumes the backfill. 1.5 million `BEHIND` groups would starve the repair of marks | Deriving the index from the placement, which needs a migration and misses the next row |
| The flag lasts at a demoted site until the demotion is stable | The stable position may still rest on that site | |
| Rows use the streams of shard copies. The receiver trims nothing meanwhile, and replays its own entries | One stream carries 64 groups with a window, and the replay needs no buffer | The stateless snapshots, with a round trip for each group and chunk |

The three fields do not change a shard's epoch, so they cost no vote in flight. The system group is always copied with its rows, since no map could end
the join otherwise. Recoveries and resyncs also copy rows before they vote, because they must decide which rows are lost.

Read-only transactions failed during moves because a pin id named a site, whose member had changed. It now names the member, and needs no vote.

## Measurements

Single runs, with all nodes and the load on four cores of a shared machine. The earlier code did not run beside them.

| Measure | Result |
|---|---|
| Three sites, 256 shards, 1.5 million groups of one 100-byte row: from an empty node's start until it votes | 24.6 s at a witness, 25.5 s at a full site |
| Until that full site has all rows | 59.9 s, about 40,000 groups a second |
| The next commit after two of five sites are killed while 1 GiB moves | 0.1 s during the learner's copy, and 0.1 s during a join |
| Adding three nodes and removing three, under commits, watches and 2,650 read-only transactions | None failed |
| Time without the site's vote in a move under `mail`, from the number of joining shards and their rate | 3.6 s on average; the maximum was not measured |
| `mail` at 2,000 a second on 20,000 groups, in budget: before and during a replacement | 97.6%, 82.1%; none failed |
| The same before and during the kill and rebuild of a node | 99.1%, 68.6%; none failed |

Later single runs, with the nodes and the load on three shared cores. `kopra-bench/moves/measure.py` repeats the cases with `mail` and the lost node's rows.

| Measure | Result | Target |
|---|---|---|
| Time without the site's vote in a planned move under `mail`, from the map, polled every 0.1 or 0.2 s. Four runs of 330 to 1,852 shards | Median 3.1 to 3.6 s, maximum 4.1 to 4.5 s | 5 s |
| A wiped node, from its admission until it votes in all shards: 800 shards under `mail`; 4,096 shards with 1.5 GB | 5 s; 8 s | |
| That node's rows of 2 KB, with a kill after 702 of about 1,500 MB | Up to 94 MB/s. The restarted node repeated no finished group: the last samples of both processes add up to 1,227 MB. About 39 CPU seconds at the receiver, with two starts, and 28 at the sources | Resumes |
| A lost node's rows, to three other nodes, with 11 nodes and a build on the three cores | 56 MB/s | 400 MB/s; **not shown** |
| `mail` at 500 a second, three sites, 800 shards, in budget: before, during and after a replacement | 99.6%, 95.5%, 99.9%. It was 97% once the new JVM had compiled. None failed | One point; **missed** |
| The same during the 50 s after a node was wiped | 94.6%: 82, 70 and 95% in the first three 5 s, then 99%. None failed | One point; **missed** |
| The same at 600 a second, five sites, 4,096 shards, which saturates the cores | 99.6%, and 83.4% during a replacement. None failed | |
| Simulator, batches for 800 concurrent commits in 256 shards: one node in each site, new and after two replacements | 13, 13 | As in a new cluster |
| The same with four nodes in each site, new and grown from three | 32, 81 | **Missed**; [more voter sets](assignment.md#tuning-the-balancer) |

The wiped node was a whole site, whose third of the requests must cross a link until it is back. For a replacement, a profile showed these costs:

| Cost | Change |
|---|---|
| Shards moved in the order of their reversed bits. Each moved shard has a new term, so the term table had up to thousands of ranges, and every lease message and listing carries it. Parsing and merging it took 28% of the new node's samples, and the runs of takeovers 6 to 8% on the others | Each range moves in order. The merge alone then took 7%, and the parsing and the runs less than 3%. The nodes' CPU fell from 2.04 to 1.83 cores in one pair of runs; the share in budget did not show it |
| The controller's plans took 9% of its samples | A site with nothing to move is skipped. Not measured by itself |
| Each map with a cutover makes its sources store all changed headers, about once a second | None. It is negligible at this rate, and is the first suspect at a high one. A checkpoint of only the joining shards would do |

### Planned moves and losses under `mail`

Three sites of two nodes and two spares, 4,096 shards, 20,000 groups, 45 s for each change. All ran on four cores without the optimizing compiler, at nice -5 on a machine with other work. One run at each rate; nothing failed.

| In budget, % | None | Add | Replace | Wipe | Lose |
|---|---|---|---|---|---|
| 600 a second | 99.93 | 99.23 | 99.29 | 95.6 | 94.7 |
| 1,500 a second | 99.86 | 94.9 | 96.2 | 92.8 | 91.8 |

- **Planned moves meet the target of one point only at the lower rate.** About 40 shards of 4,096 lack a vote at a time, which explains 0.3 points. At the higher rate, the seconds that I read had late writes, and the median latency had
  doubled or tripled at all three sites alike. That suggests the shared cores, but no run on dedicated ones confirms it. The run has no capacity figure, so neither rate is known to be half of it.
- **A killed node cannot meet it in such a window.** It is the home of a sixth of the requests, and `mail` gives them no larger budget while they are served elsewhere. The share was 73 to 89% for the 15 s after the wipe,
  and 55 to 91% for the 21 s after the loss. Within 5 s after that it was above 98.7% in nearly every second.

### The term table after moves

In a run that added five nodes to 20, a third of the loops' samples parsed and merged term tables. Moving each range in order had only hidden the cause: a site started each term at the highest term of any shard.
A cutover passes a shard to the successor and back, so each cutover ended one rotation above the one before, and stayed a range of its own for ever.

| Simulator: three sites grown from three to four nodes, and one replacement; 1,024 shards | Ranges in a lease reply: mean, maximum |
|---|---|
| Before | 161, 223 |
| A node reuses the term that it last started, if that is high enough | 92, 138 |
| Also, a joining member takes the lowest term that it can | 12, 18 |

I expected the first change to suffice. But the joining member's own term came before the successor's, and so raised the next term again. The gain in CPU time was not measured.
Sending each peer only its shards would have saved less, and a grant would then depend on two maps. `MoveCostScenarioTest` checks the table.

### What bounds a rebuild

Three sites of one node, each with 3,000 MiB and the optimizing compiler, on four cores. One full site was wiped three times in a row, and fetched 3 GB of 2 KB rows from the other. CPU times are from the first 10 MB on.

| Round trip | MB/s | Sender's CPU seconds | Receiver's |
|---|---|---|---|
| 30 ms | 145, 165, 176 | 30.6, 21.1, 18.0 | 31.4, 30.6, 28.5 |
| 4 ms | 195, 209, 223 | 26.6, 18.0, 16.7 | 25.5, 27.3, 26.4 |

- **CPU time is the bound on one machine.** A warm sender moves 165 to 180 MB for each core-second. The receiver, always a new process, moves 95 to 115. Together that is about 65, so 400 MB/s needs six cores. That rate is **not shown**.
- The profile is flat. In a first rebuild the compilers took 28%, the kernel 15%, Zstandard 7% and the store's LZ4 about 4%. No single change was worth making.
- The round trip costs a fifth. A source has at most 1/160 of its heap in flight to one receiver, 8.4 MB here and never over 12 MiB. So one pair at 30 ms cannot exceed 280 MB/s, or 420 with a large heap.
- The earlier 56 to 94 MB/s were those of crowded cores. Eight nodes on these four moved 71 MB/s, at 28 MB for each core-second, and 14 nodes 75 MB/s at 21. Those nodes have no optimizing compiler, and the sums include the idle ones.

With 1.5 million groups of 100 bytes and 4,096 shards, an empty full site voted in all shards 30.2 s after its start, and had all rows after 62.7 s.

### Batches after growth

Five sites of four nodes in the simulator, 256 shards, and 800 commits that are proposed at once. Frames and bytes include idle traffic.

| Cluster | Voter sets | Batches | Syncs | Frames | KB |
|---|---|---|---|---|---|
| New | 32 | 32 | 56 | 669 | 389 |
| After three replacements | 32 | 32 | 67 | 963 | 493 |
| Grown from three nodes a site | 81 | 81 | 61 | 807 | 571 |

So there is exactly one batch for each voter set, and moves by themselves leave none behind. Growth misses the target because [it splits the voter sets](assignment.md#tuning-the-balancer). Batches share frames and syncs, so those grow far less.
The second row's extra frames are not traced; its replaced nodes were still running. Only batches keyed by their recipients would close the gap, and they were not built.

## Rows that only a retained voter has

A resync decided from the voters' listings alone that a group's rows were lost. If the last rows were at a retained former voter, the node waited for `force-start`, and that emptied the group: in `RetainedRowsScenarioTest`, one of 2 commits and one of 1,027.

| Option | Verdict |
|---|---|
| Always leave a backfilling group to its backfill | A forced node's skipped peers are given up only after its backfill, which needs it to serve. It also leaves out a voter with old rows |
| Ask the retained members in every resync | Most are dead, and each page would wait for them |
| Ask them in the listing that decides, for five lease durations | Built. They count in no majority, and their headers count only for a group whose rows no voter has |

If the former voter stays silent, a backfilling group is left to its backfill, and only `recover` gives it up. A forced voter with old rows goes on from those, as the operator has accepted.
My first test passed without the fix: a resync lists only groups that have changed since its cursor, and an idle group is backfilled afterwards.

**Seed 42003334** (bf102fa1) was a deadlock with no loss. A forced node serves no rows until a map gives up it or the skipped peer. The third voter was backfilling from it, so neither side left an intact majority.
Giving up the skipped peer anyway could discard the only current rows. So the forced node now restarts unforced once its skipped peers send heartbeats again.
My first version waited for their replies, which a peer that has seen the forced node's lost votes never sends.

## Reports after a rebuild during an outage

A node that returns from an outage [saves what it cannot compare](unequal-forks.md#logs-of-unequal-length), and reports it if a voter is rebuilt before all have answered. That has no exact fix.
It gets the same messages if that voter was rolled back, forked the group and then lost its disk, and then the copy is the last one. The empty node could say whether it has set data aside, but a new disk cannot know. I kept the false reports.

## Faulty variants

Each is a one-line change of the production code. L is `LearnerScenarioTest`, B is `BackfillScenarioTest`. The number is the model's rule.

| Variant | Caught by |
|---|---|
| No feed (1) | L `busyGroupIsCopiedOnce…` |
| A learner stays ready after a gap (2) | L `cutoverWaitsForALearner…` |
| Voters trim during a cutover (3) | L `votersKeepTheEntriesOfACutover` |
| A listed log replaces the learner's commits (4) | L `learnerKeepsCommits…`, which was written for it |
| A listed, or a forwarded, commit position is stable (5) | The safety checks, in two and three tests of L |
| An accepted ballot is copied without its tail (6) | L `cutoverCopiesATail…` |
| The cutover lists no group (7) | The safety checks, in three tests of L |
| The cutover omits unresolved groups | L `cutoverListsACommitToAReader…` |
| The cutover waits for no lease (9) | L `cutoverWaitsOneLease…`, which was written for it |
| A learner, or a retained copy, counts in a listing (10, 11) | L `learnerCountsInNoListing`, `retainedCopyCountsInNoListing` |
| The former voter is not retained (12) | The safety checks, in three tests |
| A backfill is reported without rows (12, 17) | The safety checks, in five or more tests |
| A learner keeps its copy in a new generation (13, 14) | L `learnerDiscardsTheCommits…` |
| A recovery ignores the learner | L `recoveryTakesTheLastRowsFromALearner` |
| A restart deletes the learner's copy | L `restartedLearnerKeepsItsRows` |
| A voter without rows reports an applied position (16) | B `memberWithoutRowsVotes…` |
| A voter without rows is intact (17) | B `emptyNodeIsNotAdmitted…`, L `voterWithoutRowsHoldsUp…` |
| A demoted site needs no backfill | Survived the first tests. `demotedSiteIsNotIntact…` was written for it, and has not run against it |
| Rows below the stable position are installed (18) | B `rowsBelowTheStablePosition…`, with or without the comparisons of history ids. It survived until the test also checked that the source sends no such rows |
| A replica trims while it fetches rows | L `busyGroupIsCopiedOnce…` |

Rules 8 and 15 are code that this change left as it was, and got no new variant. The variants did not run on random seeds.

## What went wrong

- **A dropped replica came back** (one seed in about 2,400). A new generation deleted a learner's shard while one replica was still queued as changed. The learner restarted in the
  same tick, that object got a row transfer, and its old header overwrote the new one. The count of flagged groups was then one too low, and the former voter was released.
  The `retention` check found it. A changed replica now counts as in use, and a record for a replica that has left the cache stops the node.
- After that deletion, the learner waited for another map before it started again (one seed in 1,500).
- I assumed that the windows of the streams bound the rows in flight. A chunk ends only after a whole row, so 40 streams carried 8.4 MB with windows of 128 KB. A source now has one budget for each receiver.
- A joining member that saw a fork of equal length ignored the other side and left no mark. It now compares histories once it votes (`MovedForkScenarioTest`).
- A node committed a map through the system group while another member still decided maps alone in a recovery, and both used one version. That is now refused.
- **A backfill and an admission waited for each other** (one seed). A demoted site kept its flag until the demotion was stable, and fetched no rows. The demotion needed a site that had lost its disk, whose admission needed that backfill to end. A flagged replica now always fetches rows.
- **Two rules still assumed that a join copies rows.** A voter whose disk filled during its backfill could never be replaced, because a learner waits for all backfills; its shard now moves as from a node that is down.
  And the check of free space counted only joins, which end in seconds, so a dead node's neighbor took more than its disk held. It now counts backfills.

## Not built

- A node that returns empty with more members gets them invited at its admission, but not after `node recover`. Its member is then an invited one, as during `node replace`, which names the others itself.
- A cluster with one site still cannot move shards.
- A rebuilt member fetches no rows before it votes, so a join that cannot end leaves the shard with one copy less than it could have.
- Other sites still choose a voter without rows as a leader, which passes the call on.
- A restart repeats the groups that were in transit from their first row.
- `LearnerModelTest` still models the planned design, with a recovery that restarts the learner.
