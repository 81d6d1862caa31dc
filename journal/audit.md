# The independent check

The campaign, its workload and its checker were written from the promises, by a model that wrote none of the product, and use
only the public client.

## Can it fail?

Nine deliberately broken builds each failed a campaign:

| Broken rule | Reported as |
|---|---|
| Local reads without leases | `REAL_TIME_ORDER` 61, `READ_POSITION` 61 |
| No marks from change lists | `REAL_TIME_ORDER` 3, `READ_POSITION` 3, `RECOVERY` 1 |
| No wait for readers | `REAL_TIME_ORDER` 19, `READ_POSITION` 19 |
| No adoption of the tail | `DURABILITY` 1 |
| No majority | `MAJORITY` 25, and four other kinds |
| No deduplication | `EXACTLY_ONCE` 608, and three other kinds |
| A stale base is merged | `BASE_POSITION` 297, and six other kinds |
| No high-water mark | `QUEUE` 52 |
| An unknown outcome reported as refused | `REFUSAL` 82 |

## Found by reading, and fixed

- One client's concurrent large reads (500 of 15 MiB), watches of a large change, or pins after large writes exhausted the heap
  of every full replica. Results and pins now have byte budgets.
- `System.nanoTime` stops while a host is suspended, so a resumed reader would have trusted an expired lease. The holder now
  uses `CLOCK_BOOTTIME`.
- The recorded results of resends did not count against a job's byte limit.

## Seven campaigns that failed

Seeds 102 to 104, 202 to 204 and 300 reported `RECOVERY`, all on the first builds that left witnesses out of entries. The check
required every voter to reach the last position, which a witness no longer does. It was replaced: every voter must have a
resolved log, no mark and the same full sites, and the full replicas the last position. The simulator's convergence check and
one watch scenario were replaced for the same reason. Each replacement was reviewed by a model that had not written it.

A second model ran the seven seeds again at 8899ddb, for 4 minutes each: 506,560 operations, 376 faults, no violation. The
first runs' shapes were not recorded, so it assumed five sites for 102 to 104 and 300, and three for 202 to 204; 203 and 300
had two nodes per site.

## Second review of the test changes

By that second model, which wrote neither the product nor these changes.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| The unanswered-request check waits for the longest request timeout | Yes, for a watch, which waits in silence | **No:** every kind of request got the extra time. Now only a watch does |
| "False data loss" allows a node that is being removed | Yes: a node can read its removal before any peer has adopted that map | **No:** a leaving node could discard shards in which it still voted. Now it must vote in none |
| The simulated operator acts on the newest map that a running node has | Yes: it waited for a map that no disk held | Yes. The operator is needed only in one documented case, which `docs/guarantees.md` now lists as a limit |
| Votes are counted by member and epoch | Yes, once members change: a site's old and new member were one voter | Stricter: it also fails a vote of a non-voter |
| The majority query scenario waits for the witness's accept | Yes: a fixed delay no longer set up its schedule | Yes: the assertions are unchanged, and one checks the schedule |
| The placement test writes at the new home | **No:** it hid that a home with no requests never took its group back | No. The product was fixed in 51d34bf, and the test no longer writes |
| The three-sites-killed test waits for 8 suspected peers, not 6 | Yes: 6 is a transient count that a poll can miss | Yes: it is a precondition, and the assertions are unchanged |
| The other-cluster test uses a free port | Yes, by its description: a busy port fails before the check under test | Yes: it still requires the error that names the other address |
| Two server tests retry `OVERLOADED` | Yes: the API tells clients to | Yes: the final response is checked as before |

The three process tests were changed before their first commit, so their old form is known only from its description.

## The second audit

| Finding | Result |
|---|---|
| The docs said to resolve an unknown outcome by resending the write, but the caller of `runTransaction` never has it | Added `resolveCommit`; the recorder uses it |
| `kopra.proto` called `PERMISSION_DENIED` final. A node refuses by the connection's certificate before it looks up the id, so a client in another language could have taken a committed write for refused | Corrected; the Java client was right |
| A recorder on an existing cluster could not check replication or replica equality | Added `--check-replicas` |
| Nothing checked that store snapshots are closed; the simulator counted them and never read the count | Added `snapshot leak`. Its first failure was my own: a pin expires on its node's clock, which ran 5% slow. The product had no leak |
| "A grant is used before its list is processed" was caught by about one seed in 1,000, and an earlier scripted test had passed with it | `grantIsNotUsedWhileAListedGroupIsBeingLoaded` fails that build with a stale read. The read must wait for the group's load ahead of the list, and the group must be in neither cache |
| Three public API methods had no test; `--config` was declared three times | Tested; shared |

Read against what they rely on, with no mismatch: the WAL's and the data directory's syncs of files and directories; RocksDB's
atomic flush with its WAL off, and the persisted read tier; gRPC with retries off, which the forwarding of writes needs; and the
two clocks. One use is outside RocksDB's documented contract: `Cursor` changes an open iterator's bounds in place. It works
because RocksDB reads them through pointers, and `RocksStoreTest` compares it with a sorted map, so an upgrade that breaks it
fails the build.

My reading missed one mismatch, which a run on data beyond memory then found: RocksDB answers a flush with `TryAgain` while
writes are stopped, and the node halted on it (fixed in 8f2317a). No campaign fills the memtables that fast.

One later test change was looser: a1ed718 starts the latency bound of `RequestWindowTest` after 6 s of overload, not 1 s. It
follows a deliberate, documented change: a call now waits through an overload of half of its timeout. I accepted it. All other
test changes of that round were additions, or stricter.

## Broken builds of the later rules

The [first mutation rounds](mutation-testing.md) predate witness skipping, backlogs and resumed rounds. Each build ran seeds
1 to 600, at d53797e or, for resumed rounds, 7bf5dd5. Before those I added two faults, a planned stop and a leader's power loss
before its own sync; I did not run the builds without them.

| Broken rule | Random seeds | Scripted test |
|---|---|---|
| A full replica skips entries like a witness | `node failure` | |
| A witness skips to a position that is not stable | `retention` | |
| Witnesses are left out of a placement change, or of a deletion | `convergence`, both | |
| A reader's change goes to its backlog | `stale read` | |
| Followers leave a reader's changes to the leader's list | `stale read` | |
| A grant is used before its list is processed | Missed | Added |
| A new member lists a copied commit only in the backlog | Missed | Passed too; now drops backlog pages, and fails |
| A query of the applied position marks nothing | Missed | Fails |
| A round is resumed despite a mark, or without grants | `agreement`, both | |
| A round is resumed with a tail | `convergence` | |
| A round is resumed after an unfinished election, or by a site that is not a reader | Missed, both | Added both |
| A grantor grants before it durably refuses the earlier incarnation | Missed | Fails |
| A query of the applied position carries a position that is not a log's end | Missed | **Not run; none was written for it** |
| Followers leave every full site to the leader's list; the backlog cursor moves before its marks | Missed, both | Not run. They can only delay a repair |

## One more liveness bug

Simulator seed 23292 at 45dc3ad: with two sites down, each survivor chose the leader by the placement in its own undecided tail,
and the only one with rows passed every request on. The choice now uses the committed placement; with that change alone, the
seed passes on that commit.


## The final check

This is the second audit's. Its first attempt, on bff19e9, was not clean.

**100,032 simulator seeds from 1,000,001** (131 million operations, 2.15 million faults) had three violations. About 7,000 seeds
and nine campaigns on the commits before it had had none.

| Seed | Violation | Cause | Fix |
|---|---|---|---|
| 1053938 | `replica checksum` | A node had copied a shard and was still joining when a second disk was lost. `node recover` copied only from voters, so one full replica came back empty while the joiner kept the rows | 2c30269, and a scripted test that failed before it |
| 1020252 | `membership convergence` | A membership change was committed and acknowledged, and the power failed before any node saved the map. Nobody read it again | b684552, and a scripted test that failed before it |
| 1002344 | `false data loss` | The checker's error. A restored copy held an unsynced batch under a sequence that the node had used again, so the WAL had the right length; the node noticed, and the checker did not | The checker compares the last batch too |

**The same seeds on e46ceb2**, with those fixes, had no wrong result and five stalls. Four (1023236, 1044236, 1097413, 1098216)
were a join that never ended. That was a regression in 2c30269: a listing stopped counting when its source's site moved to another
member, and that site was not asked again. I had read that change and missed it. 4fdc9fe fixes all four; its scripted test came later, in bc3dca0. The fifth, 1050487, is an election livelock:
two sites took one group from each other for 1,600 rounds, in a cluster with no fault left. It is open.

In its trace, the committed placement has the full sites a and b, and the tail makes c the home. `LeaderChoice.canTakeBack` uses
the tail's placement, so c elects itself; `chooseLeaderSite` uses the committed one, so b does. No call for the group is forwarded in
the last second, so both have writes of their own, and the write path elects with no back-off. Neither lets the other commit the
tail. The candidate fix is to use the committed placement in both. It was fixed later: see [election-contests.md](election-contests.md).

**Forty campaigns of 400 s on bff19e9**: 18 were clean, 19 reported violations and 3 aborted (4.5 million operations, 3,382 faults).

- 18 failed and the 3 aborted because a killed node could not restart: 333 `NO_CRASH`, every one "Address already in use", and one
  `RECOVERY` for the same reason. Those machines' ephemeral ports start at 16384, and the local cluster assumed 32768. It now
  reads the range. No data check failed in the 18.
- Seed 10285 reported three `MAJORITY` violations. The writes started in the 0.45 s between a flap that cut off their site and the
  kill of the other two, and all were acknowledged in one instant, together with held reads. They are in the final lists. The flap
  must have been one-way, which the log does not record: a majority accepted the writes, and the proxy delivered its held replies
  after the senders had died. The check was wrong, and an outage now ends with a one-way partition. A write that spans that moment
  is no longer judged. The model that leads the project reviewed this replacement and accepted it.

Twenty campaigns of 380 s on e46ceb2, still without those two corrections, repeated this: 13 were clean, the other 7 had 45
`NO_CRASH` for ports in use, and two of them one `MAJORITY` each, both where a flapping partition met the kill of a majority. With the
corrections, 32 campaigns on new seeds were clean. The failed seeds were not run again.

The separate machines' 1.65 million operations had no violation at the first attempt. To see that the `MAJORITY` check worked
there, I added a false outage to a rehearsal's history, and it reported the writes in it.

## The third audit

By a third model, which wrote none of the product. It read the protocol, the queues, watches, client, backup, WAL, row cache and
shard copy at 879dd19, and then each later change to them.

| Finding | Result |
|---|---|
| A slow disk made a healthy message a dead letter, and later messages overtook it: the procedure timeout counted store reads, also for writes with no procedure. The Limits table excused this, and so did the simulator's `dead letter` check | Fixed in 545f4ed ([procedure-timeout.md](procedure-timeout.md)); both excuses are gone. The simulator's jobs are atomic, so only `ProcedureTimeoutTest` reaches a timeout |
| `kopra start` created its data directory readable by every user. Only the systemd unit prevented that | Fixed in ba8a0e5 |
| A commit that its group refuses with `PERMISSION_DENIED` stayed `Unknown` if it had a named id or was resent, even through `resolveCommit` | Fixed in a0e8066 |
| The API guide said that a named id remembers every refusal; a stale base position is not recorded | The guide is corrected: the name can be used again on a newer base |
| Failure case 17 only stopped the two sites that it should destroy, and ended with no audit | It now wipes them, rebuilds them and audits the cluster |
| Every append of the recorder had a range delete, which empties the group's part of the row cache. So no campaign had ever read a cached row that a write had updated | Most appends that know their index now use a point delete. A build that leaves cached ranges stale passed a 25 s campaign before, and has 248 violations in it now |
| Seed 1486 at 879dd19: `false data loss` | The checker's error. A leaving member that was only joining its shards read its removal from the system group before any node had saved that map. The rule was "not while it votes", but the code counted joiners. 879dd19 passes the seed with that line changed |

The other limits excuse no wrong result that the design could prevent: a hypervisor that stops clocks, a rollback that no
reachable peer has seen, and a lost majority are the assumptions of the design. A backup that is restored into another cluster
can still lose a message that was delivered while it was taken; preventing that needs a cut across groups, which was not built.

A search for duplicated code lists 263 pairs. 260 are alike in shape only, and the first 25 are option declarations, `.proto` messages and
constructors. A search for methods and fields that only their declaration names found public API, JSON properties and test hooks.

### Test changes that lacked a review

| Change | Verdict |
|---|---|
| 8067302: the checker compares the last batch of a restored disk | Right, and stricter: an intact disk whose last batch differs now fails `WAL durability` |
| bdc427a: an outage ends with a one-way partition | Right: a majority had accepted those writes. The outage resumes at once, so only a write that spans that instant is not judged |
| `largeCommitsAndACopyOnACappedLink...` | Fails when large messages use the live lane. It scales failure case 19 down to 600 KB on 200 KB/s; the full size was only measured ([outages](../docs/outages.md)) |
| `writeToAGroupThatTheReturningSiteLacksNeedsNoFetch` | Fails when the leader does not send the retained entries ahead |

### The failure cases

| Cases | Tests |
|---|---|
| 1, 2, 3 | `LeaseScenarioTest` |
| 4, 5, 6, 20, 21 | `CommitScenarioTest`. Case 6 uses the client's `RetryState`, not its transport |
| 7, 10 to 14 | `DiskScenarioTest`; `StorageEngineCrashTest` fails on a disk that ignores syncs; the scrubber is in `MembershipScenarioTest` |
| 8, 9 | `DiskLossScenarioTest`, `DiskStorageTest` |
| 15, 16, 17, 19 | `OutageScenarioTest`; the limits are in `SingleSiteTest` |
| 18 | `MembershipScenarioTest` |
| 22 | `BackupRestoreTest` |

### Rows against a sorted map

The recorder only appends to lists, and the simulator has no RocksDB. So nothing compared range deletes, reverse scans, large
values and the row cache with a model on real nodes that fail. A throwaway program did, beside the recorders: one writer for each
of 24 groups, in pairs that share a shard and a hash, with keys of 0 to 4,096 bytes and values up to 300 KB, in every form of write,
and every read at a random site checked against a `TreeMap`.
It found no difference, in 58,784 writes and 490,541 reads on the separate machines, and in three rolling upgrades from 879dd19.

### The final check of 38c9731

`docs/guarantees.md` at 4527150 has the totals. The build was that of 7619173, which differs only in documents. The runs on real processes
had no violation at the first attempt, and no node stopped by itself.

**Seed 4008498** reported `convergence`, and the check was wrong. In a cluster of one site, an outbox clean-up committed 4 ms before
the check and became stable 7 ms after it. The check waits for three quiet lease durations, but it saw only frames, and with one
site a group's messages never leave the node. Since 0cc2d8a a synced group record also counts as activity. That is stricter, and the
same run then converges.

**Seeds 4,100,001 to 4,200,000** then ran on 0cc2d8a. Three (4131585, 4139265, 4180920) reported `false data loss`, from my own
correction for seed 1486. A leaving node was readmitted and removed before it had synced its record, so the checker had its member id
as 0. That is also `NO_MEMBER`, the voter of a site that is joining, so the node seemed to vote. The comparison now excludes that value,
and the three runs pass. The other seeds were not run again: the change affects no run in which this check did not fail.

**The seeds that once failed** (1050487, 1023236, 1044236, 1097413, 1098216, 1053938, 1020252, 1002344, 3108098, 1486, 6137) pass.
That shows little: every protocol change gives a seed another run. Their scripted tests are the evidence; that of 4fdc9fe was added in bc3dca0.

**Broken builds**, each with seeds 1 to 20 and a three-site campaign of 70 s:

| Broken rule | Failing seeds | Campaign |
|---|---|---|
| Local reads at any full replica, without leases | 16, `stale read` | `REAL_TIME_ORDER` 88, `READ_POSITION` 88 |
| No wait for readers | 13, `commit rule` | **Missed.** Five sites for 220 s: `REAL_TIME_ORDER` 108, `READ_POSITION` 109 |
| No majority | 19, `commit without majority` | `MAJORITY` 27, `DURABILITY` 4, and seven other kinds |
| No deduplication | 18, nearly all `exactly once` | `EXACTLY_ONCE` 610, and three other kinds |
| A stale base is merged | 15, `base position` | `BASE_POSITION` 501, and six other kinds |
| No high-water mark | 10, `queue exactly once` | `QUEUE` 142 |
| Writes leave cached ranges stale | None: the simulator has no row cache | `COMMITTED_PREFIX` 518, `NO_CRASH` 2 |

On the separate machines, `MAJORITY` covers only the two partitions into three sides, whose times I added to the histories. A false
outage of 5 s in a copy of one history gave 100 violations. No build without `fsync` ran there.

Frames and responses are paced only on a busy node, which the default campaign never is. The three campaigns at 4,500 and 6,000
operations a second, and `bench mail` at 5,500, are above the 1,000 requests a second for each node at which responses are paced. I did
not count paced frames. One test followed that pacing's redesign: `PacingScenarioTest` now bounds the median gap at half the
load, where it bounded every gap. That is looser, because a frame now leaves early once 32 messages wait. It checks no promise.

## The fourth audit

By a fourth model, which wrote none of the product. It read every product change from 38c9731 to dfff658, and the warnings, limits
and Javadoc again.

| Finding | Result |
|---|---|
| A client outlived its cluster, which was wiped and initialized again with the same addresses and certificates. Its watch, at position 3, skipped the new cluster's positions 1 to 3 with no error. Its snapshot reads failed until the group passed position 3, and it ignored the new cluster's maps | Fixed in 00c811b: a batch names its cluster. The same program now gets `PERMISSION_DENIED` for reads and writes, and its watch fails. Clients that send no `cluster_id` are a listed limit |
| The simulator never called `prefetchBatch`: it wrapped the replayer in a lambda, which kept the interface's empty default. That was harmless while a prefetch only warmed a cache, but since d8cc911 the replay uses its results | Fixed in fae75c0. A build whose prefetcher returns empty replicas passed 20 seeds before, and fails 16 of 20 now. One that ignores dropped shards fails 1 of 300 |
| A three-site campaign of 70 s also passes the build with empty replicas. A campaign has no planned stop and writes little, so its nodes seldom restart with stored headers | Not changed; a SIGTERM fault is the missing piece. A rolling restart followed by kills stops all three nodes of that build, so the final check has SIGTERM before its kills and power losses |
| The connection limits of 31814dd apply only to client certificates, and every campaign and benchmark uses an admin's | One recorder and the sorted-map program used a client certificate in the upgrades and on the separate machines. The logs from those machines report no closed connection |
| Seven promises had a test and no row in `docs/guarantees.md` | Added |

My first verdict on the surviving client was to document it, because the five promises hold within one cluster and every disk had been
lost. It was fixed instead, and rightly: that is the documented way to restore a backup, and the watch gave a wrong result.

Read with no fault found:

- **Prefetched replicas.** A replay changes stored headers and entries only by dropping a shard, and then ignores what was prefetched for
  that shard. A record that is skipped leaves its replica unchanged, and a changed one is found among the dirty replicas first.
- **The rate limit on marking lagging replicas.** Its state is in `Activity`, whose loss only allows an earlier query. The call that
  it suppresses is retried by its client.
- **Closing a client connection.** The client takes it for a lost response, so a commit in flight is resent with its id.
- **Pinning.** It changes only where threads run.

The call table now counts a request's decoded size. On a heap under about 640 MiB, a request near the limit of 1,000,000 fields can be
above the table's limit by itself, and is then admitted only while the table is empty. That is a refusal, found by reading and not tried.

A search for duplicated code lists 232 pairs, of which three are literal: the options of `get` and `scan`, and two test helpers. The changes since
38c9731 added none when I ran it, at d8cc911. Members that are named only once are public API, JSON properties, overrides or test hooks.

### The final check of dfff658

`docs/guarantees.md` has the totals. The runs on real processes had no violation at the first attempt, and no node stopped by itself.

**Seed 5020718** reported `membership convergence`, and the simulated operator was wrong. Site d was being rebuilt when a lost its disk.
Map 6, which made d a voter and replaced a, was committed, but only b adopted it, and b's disk was then wiped. That left two voters
of five in map 5, which needs `kopra node recover`. The operator acted on map 5 but listed the lost members by map 6, so it named only b
and saw no need. Since 417cafd it lists them by the map that it sees. The unchanged product then recovers in that run, and loses
no commit. A second model had read the trace the same way, and reviewed the change. Seeds 5,000,001 to 5,060,000 ran before it, and
5,100,001 to 5,160,000 after.

**Broken builds**, each with seeds 5,000,001 to 5,000,020 and a three-site campaign of 70 s:

| Broken rule | Failing seeds | Campaign |
|---|---|---|
| Local reads at any full replica, without leases | 18, `stale read` | `REAL_TIME_ORDER` 8, `READ_POSITION` 8 |
| No majority | 20, `commit without majority` | `MAJORITY` 22, `DURABILITY` 2, and four other kinds |
| No deduplication | 20, `exactly once` or `refused commit` | `EXACTLY_ONCE` 374, and three other kinds |
| A stale base is merged | 13, `base position` | `BASE_POSITION` 416, and six other kinds |
| No high-water mark | 7, `queue exactly once` | `QUEUE` 89 |
| No wait for readers | 18, `commit rule` | Not run |
| Writes leave cached ranges stale | None: the simulator has no row cache | `COMMITTED_PREFIX` 349, `NO_CRASH` 3 |

The sorted-map program found no difference in 36,073 writes and 303,516 reads on the separate machines, or in 19,291 writes and 161,030
reads in the upgrades. On the separate machines, `MAJORITY` again covers only the two partitions into three sides.

I ran the first 24 campaigns four at a time on eight cores, which was too few. Nodes restarted slowly, so only 27% of the writes committed,
and the 24 had only 45 disk and membership faults, each of which waits for the last one's repair. Eight more, on 26 cores, committed 56% and had 40.

## The fifth audit

By a fifth model, which wrote none of the product, after the transport, the row store, the start-up rule and the takeover were replaced. It wrote its own recorder and
checker, which are not in the repository. `docs/guarantees.md` of d09986c has the final totals.

### The workload

Each write appends a token to its group's log, and the token seeds puts, deletes, range deletes and messages. So the final log gives the rows at every position, and the checker
compares each get, scan, watch and read of a transaction's own writes with a `TreeMap`. Keys reach 3,900 bytes and values 200 KB. One process records, so no clock offset enters.
Each site has three clients: one that fails over, one that reaches only its own site, and one that is idle while a node is frozen. Each commit is followed at once by a current read
at a random site. A preloaded library stops one node's monotonic clocks during a pause, or runs them 20 times too fast.

### Findings

None is a lost commit or a stale current read.

| Finding | Result |
|---|---|
| Another program filled a disk for 20 s. Six minutes later the idle node still repeated one checkpoint, and logged nothing. Each retried flush queued a RocksDB job that failed and slept for a second, so its error recovery never ran. The only symptom was "change backlog" in `status` | Fixed in 7c13f4d. In the final run a node met `ENOSPC` in RocksDB again, and recovered |
| After a power loss of all sites, with 23,000 groups, nodes resynced for 17 to 34 s with three sites, and 54 to 70 s or more with five | **Open.** ddfec28 halves it on one machine. On the separate machines, site a's nodes still took 20 s and 59 s; a slow disk and a second power loss overlapped the end of the 59. Round trips are thus not the only cost. It was not profiled, or tried with more groups |
| A client that reached only its own site never used that site's node again after a rebuild: it kept the map in which the node was joining | Fixed in 68fe1b7 |
| Two watches stayed silent for 22 s while shards moved. A node did not end the waiting watches of a shard that it had lost | Fixed in 552a218. The same seed then passed |
| A node without the cluster's procedure jar refused 5 of 12 calls for good. A disk lost during a move of the map's shard stopped the cluster | Both known, and fixed in 770c294 and 601da2a. Both schedules now pass |
| With five sites on an overloaded machine, `status` did not say "fully replicated" for 120 s under load, twice. One accept that is 500 ms late at any peer prevents it | **Open.** A rolling upgrade that waits for it would wait as long as the overload. In a run with one restart and no other fault, 15 of 23 samples said it |
| `"x".repeat(2_000_000_000)` in a procedure, or `Runtime.halt` by reflection, kills one node for each new call. With nothing restarting them, the third call took the majority | The documented limit. A queued one became one dead letter |
| A watch from position 0 returned a deleted value 56 times, straight after the deletion was acknowledged. The client tries every site after `POSITION_TOO_OLD`, and so finds a replica that has not applied the deletion | The promise was too wide, and is now narrower. A snapshot read shows the same rows. The check now runs once no replica lags, which is **weaker** |

Two `REFUSAL` reports were my workload's error: after a refusal and an unknown `resolveCommit`, it sent the write again. It now only resolves. I asked for a second reader of both changes, and had no answer.

After the first run on separate machines, the idle nodes' frames averaged 2.9 KB. I suspect fragmented term tables, and did not check.

### Can it fail?

| Broken rule | Reported |
|---|---|
| A voter accepts ballots of an old term | 1 lost commit, 1 lost message, 3 wrong reads |
| A successor reads without a substitute's grants | 35 stale reads |
| A read ignores the client's clock | 1 stale read, at the third attempt |
| A node vouches for its own disk | The scripted schedule: a stale read and a second commit at one position. **Two random campaigns missed it,** and so did the schedule's variants with an inverted bit |
| A backup has no cut | 12 lost messages, 14 with no sender |
| A deletion keeps results | 46 results |
| A filtered watch drops range deletes | 68 wrong states |
| Positions do not jump after `node recover` | The scripted schedule: a write on an old base commits |
| Transaction ids survive a restore | The scripted schedule: undone writes are reported as committed |

The clock build passed twice because my fault did nothing: the node looks `clock_gettime` up through a library handle, which bypasses `LD_PRELOAD`, so the library now wraps `dlsym` too.
I had first blamed the clients, which close a silent connection, and added the idle ones.

### Schedules

These passed on real processes at 3117b3f:

- an old disk behind a partition, with and without a reboot;
- old positions and watches after `node recover`, and old positions after a restore into another cluster;
- resends after a restore and after a deletion, and a restore that is first tried with a client certificate;
- beside `bench mail`: procedures that allocate, exit, loop, block or scan 500 MB; 128 scans of 100,000 rows; a streamed value of 100 MiB; abandoned read-only transactions;
  certificates renewed 25 s before they expire; and 1,100 connections with 1,024 descriptors.

Not run: load near the peak, unary calls at 2.5 times a node's capacity, replaced machines and wall-clock steps. The upgrade killed 0.1.0 during a partition under load, but did not count its undecided positions.

## After the last fix

efed7c9 came after the runs above. A second auditor read it and found it safe: a member's own listing passes the same checks of its disk and epoch as a peer's. The same
recorder and checker then ran on 1ad43e4 with three sites: 146,590 operations, two drains with reboots, a wipe and three rollbacks, and no violation. Only the last
two rollbacks struck under load, because the other campaigns waited for `status` to report full replication, which it did only once the load had ended. That delay is
not explained. Nothing shows that these runs reached the two new paths.

## The sixth audit

By a sixth model, while proposal batches, immediate reads, the new memtable, the log stream, shard shedding, the resync index and chunked backups were written. It wrote
none of those. It reused the fifth audit's recorder and checker, and added long outages with a failure during the stream, a node that runs a third of the time, and incremental backups.

### Findings

| Finding | Found by | Result |
|---|---|---|
| A resync could miss a lost vote. Its index took the changed groups at the summary and the undecided ones at the listing, so a group that was decided in between was in neither. With a rolled-back disk and a partition, that could lose a commit | Reading | Fixed in fed43ea by its author; the scripted test failed first |
| After a power loss of all sites, a node of 640 MiB ran out of heap. Terms were renewed shard by shard, so a resyncing source's table had hundreds of ranges, and every listing that waited for a silent source held a copy | A campaign | Fixed in 72ccd99. With a paused source a node had up to 765,524 ranges before, and 7 after. The crash itself was not reproduced. I first suspected the copy's windows |
| After a power loss of all sites at 60,000 transactions a second, nothing committed for 62 s. A replayed memtable has rows and few headers, and a search for the next header sorted all of its groups. `ShardCleaner` made 4,096 such searches at each start, and the resync one for each group | Separate machines, then a profile | Fixed in 80076be and ec07f06: 21 s, in one run with both. Another run before them had 25 s, with one node starting for 65 s. I first blamed the clients' retries |
| A replaced member read its removal from the system group and set its data aside before any other node had that map. With two of five disks lost, nobody could read it again | Seed 22018576 at 0d62a62 | Fixed in `MapStore.publishMap`: the member sends the map, and adopts it from an answer. The code is older than this round. My first fix left a member with no shards running for good; 27,000 seeds passed it, and the scripted test did not. The answering node may not have synced the map yet |
| `erase-deleted` took 10 minutes after a partition, the idle timeout of a lost read-only transaction | A campaign | Now a listed limit |
| Twice, on five sites that overloaded 8 cores, `status` did not say "fully replicated" for 120 s | Campaigns before 123362b | Not seen since, but a change that is 500 ms late still prevents it. **Open** |

Two reports were errors of the checks. Neither change had a second reader when this was written.

- Seed 21100196 at 8609d59 wiped the only disk with the map that ended a rebuild, which was a third loss among five sites. The generator now counts a site as
  repaired once a majority has that map. The seed passes with that change alone.
- The first run on separate machines reported 260 `MAJORITY` violations. The partition did not cut off the recorder, and all 260 were from the client that fails over.
  The client that cannot had 241 writes and no commit. There, only that client is now judged.

### Can it fail?

Each build ran seeds 1 to 300, except the last two.

| Broken rule | Failing seeds | Other check |
|---|---|---|
| A vote for one proposal counts for its whole batch | 7 | |
| A batch does not wait for readers | 138 | |
| A batch counts the votes of an ended epoch | **0** | A scripted test was added |
| A batch is stable before it is applied | 238 | |
| A cached header with a mark or a tail counts as idle | 37 | |
| An idle group is read without leases | 164 | Independent checker: 5 stale reads |
| A read ignores unwritten effects | 293 | Independent checker: 320 wrong reads |
| A snapshot sees later versions of a row array | 201 | |
| The stream retires entries without all reports | 155 | |
| A streamed entry deposes no leader | **0** | `ReturnScenarioTest` |
| A header forgets a run of retained entries | 254 | |
| A resync omits the undecided groups, or the changed ones | **0**, both | `StartupScenarioTest`, both |
| A batch commits after the ballot has changed, at the leader or at a follower | **0**, both | None. I think both are harmless: a higher ballot holds the same chosen entry |
| A chunk's fingerprint ignores its rows | | Independent checker: 84 wrong groups after a restore |
| A backup from the store ignores the cut | | Independent checker: 13 lost messages |

Random seeds are weak on the resync, and on large batches. The 101,000 had 17.9 million commits in 17.8 million batches, 96 million immediate reads, 19 million reads of idle
groups, 608,000 streamed groups, 356,000 copied shards and only 826 sheddings by a slow node.

### Test changes

| Change | Verdict |
|---|---|
| Ten scenarios empty the pages of the log stream | Right: they test the repair of single groups, on which safety rests and which the stream would bypass. No assertion changed |
| The checkers and faults see a batch notice as one message for each group | As strict. They share `BatchNotice.expandNotice` with the product, but decide what is chosen from the WAL |
| The simulated store finishes a flush that needs two checkpoints | Right: the real one does |
| `SlowStartTest` removed; `raisesPreviousFormat` moved to `LocalStoreTest`; format 3 | Right: they follow the product. The moved test also checks a refusal |
| `SnapshotChunksTest`, `RepairPacerTest`, `FieldWriterTest`, `DecoderFuzzTest` | New interfaces, with the same assertions or more |
| `LargeWritesTest` expects 100 and 800 ms | As strict: exact values of a deliberately shorter interval |
| `BackupSimulation` lists as the product does | Right. The other listing is no longer simulated there |
| `StoredEntriesTest`, which is new, raised its bound on a header from 64 to 160 bytes | Looser, with longer logs. The header cache holds 255 |

### The final runs

| Commit | Runs |
|---|---|
| 0d62a62 | 20,000 seeds, with the failure above; 7 independent campaigns |
| 678c81d | 101,000 seeds; 16 `verify faults` and 3 independent campaigns; separate machines with 5 and 3 sites |
| 80076be | 2 independent campaigns |
| ec07f06 with the first form of the `MapStore` fix | 27,000 seeds; 3 `verify faults`; separate machines with 5 sites; the upgrade from 0.1.0 |
| With its final form | 20,000 seeds |

Not run: `verify faults --half-accepted` (in the fifth audit, 101,466 positions were resolved in 10.8 s), a full disk, packet loss, and the schedules with harmful procedures.
The upgrade killed 0.1.0 during a partition under load, and again did not count its undecided positions. The quarantine was only partly read.

### After the sixth audit's last fix

At 0a83f53, 99,000 further seeds and six campaigns of 200 s had no violation. **One more batch of 1,000 did not finish:** the simulator exhausted a 12 GiB heap while
`Replicator.resendEntries` sent a frame. `kopra verify simulate --first-seed 40816197 --seeds 1` is the one that does not finish. A storm of resends in the product would look like that. It is not fixed.
