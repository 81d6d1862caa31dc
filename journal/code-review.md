# Review of the changes since d36893c

By a model that wrote none of those changes. It read the code, wrote schedules against it, and ran the simulator. It ran no campaign
on real processes. Its own fixes and its change to `GrantTracker` have had no second reader.

## Bugs

Each has a test that failed before its fix.

| Bug | Effect | Why the random runs missed it | Fix |
|---|---|---|---|
| A node that had resynced kept its old disk proof while it voted again | A second rollback without a reboot could have been trusted. The test checks the proof, not a lost commit | The generator turns a copy from before an earlier loss into a wipe | 7f03fec |
| A later page of a listing was empty just after its node had restarted | A backup could lack groups | The backup simulation lists in one page | 23bba99 |
| A backup finished although its cut had been cancelled | It could hold rows from after the cut | The simulation does not run `BackupCreator` | 23bba99 |
| A backup finished although it had been deleted meanwhile | A finished backup without its data | The same | 23bba99 |
| After a rollback of every disk, an incremental backup reused the chunk of a group that had reached the same position with other rows | The restore returned 0 for a row whose value was 5 | No generator loses a majority's data | The map lists the last 256 cuts, and only those can be a base |

Wrong guesses:

- The first two listing tests passed, because a node writes its recovered replicas back within a few batches. The page must be requested before that.
- The first fix of the last bug compared the base's epoch with the map's version. That stops working once the version has grown again, which
  one other backup or one rebuilt node causes.

## Changed and removed tests

Through 5b7877b.

| Test or checker | Change | As strict? |
|---|---|---|
| `VoteTallyTest` | The leader adds no drift margin | Yes. The holder's margin of 2d covers both clocks: (1 − 2d)(1 + d) < 1 − d |
| `GrantTracker` | Adds back the time for which a clock was stopped, and, since this review, slow | Yes with correct clocks. With a wrong one it excuses the grant, and the unchanged `stale read` check tests the promise |
| `CommitRuleChecker`, `BallotReceipts` | Cover substitutes | Stricter |
| `ConsensusChecker` | Ballot order with terms; `withdrawLostVotes`; retention after a rollback | Yes. It computes a ballot's origin itself, and term 0 keeps the old order. Withdrawing only removes votes. Retention is relaxed only for a rolled-back disk, which used to be wiped |
| `ResponseChecker`, `GroupHistory` | New rules | Stricter |
| `SafetyChecker`, `LivenessChecker`, `OffsetChecker` | Strip position offsets | Identical without a jump. After one, they skip errors that carry another offset, and do not check that offsets only grow |
| `MembershipChecker` | The simulated operator no longer runs a recovery | Stricter |
| `MachineData` | `undetected data loss` is removed, since a node may now repair a loss instead of reporting it | **No.** Random runs see a missed loss only by its effect; see the broken builds below. Scripted tests still require the report |
| `Simulation` | The minority phase first waits for disk proofs | Weaker by design: a rebooted node needs more than a majority. It is a documented limit, and the wait is bounded |
| `DiskLossScenarioTest` | The test of the old limit is removed | Stricter: `StartupScenarioTest` requires the lost vote to be fetched |
| Disk loss, lease and restart scenarios | Kill the process instead of cutting the power; drop takeovers | Yes for a restart. A reboot has its own test, whose bound is one lease, not two round trips |
| `CommitScenarioTest`, `OutageScenarioTest`, `StartupScenarioTest` | Other dropped messages or sites; resumed rounds count as elections | Yes: they restore the intended schedules. `TakeoverScenarioTest` bounds the successor's lists |
| `WatchRegistryTest`, `ChangeHistoryTest` | Follow the new retention | Yes |
| `PacingScenarioTest` and the tests of `FramePacer`, `ResponseCollector` and `ThreadPinner` | Removed with their classes | `FlushPacerTest` has the pacer's four cases. The simulator no longer runs pacing |
| `PeerNetworkTest` | While a stream is blocked, a control frame is checked as sent, not as received; byte accounting is exact | Slightly weaker on the first, stricter on the second |
| `AccessControlTest`, `ConnectionLimiterTest`, `KopraServiceTest`, `BackupRestoreTest` | More assertions | Stricter |
| `DataFixtureTest` | Force-starts the node | Yes for the data. The first start after an upgrade needs the node's peers |
| `BackupFormatTest` | Its file test moved to `ObjectStoreTest` | Yes |
| `ArchitectureTest` | Allows bench → core and server → backup | Two more permitted dependencies, both used |
| The campaign's rollback and `MemberTracker` | A rollback no longer waits for the peers | Stricter |
| `SimulatedStore` | Runs the real `GroupStore` | Stricter |
| `RocksStoreTest`, `RowCacheTest` | Replaced by `LocalStoreTest`, `GroupStoreTest` and `GroupStoreCrashTest` | Yes, except that nothing replaces the test of a flush while RocksDB has stopped writes |
| `BackupSimulationTest`, itself new | 12 seeds by default, not 20; waits for a settled map | The same checks on fewer seeds |
| `FatalProcedureTest`, `LargeReadsTest`, and the files that follow the core's package moves | A shared jar builder, one more test, imports, and an order of packages in `ArchitectureTest` | Yes, or stricter |

## Broken builds

| Broken rule | Faults | Failing seeds |
|---|---|---|
| No peer reports a loss (`Runs.findLoss`) | Lost votes, rollbacks, damaged frames, crashes and partitions | 1 of 40, `stale read` |
| A lease holder ignores the client's clock | Slow clocks | 7 of 100, `stale read` |
| An acceptor ignores the promised term | Interrupted takeovers | 11 of 60, such as `promise kept` |

Unbroken builds had no violation in 1,500 seeds of clock, takeover and message faults, 1,500 of takeover, membership and rollback faults
(both before the group store), 2,000 with all faults at 00cbf94, and, at 71d520a, 1,500 directed at the map's fallback and 5,000 with all
faults. 300 seeds of the backup simulation passed at ed48fde.

## Restrictions in the fault generators

Removed in 81aef82: no clock ran slow; only group messages were lost by kind; no fault was timed to a takeover or a hand-back.

| Remaining restriction | Reason |
|---|---|
| One wrong clock in a run, and never the client's | Two are a documented limit. A read needs both clocks' checks, so a wrong client clock can only refuse one |
| Data loss at a minority of the sites; no `force-start` or `recover` | Those may lose commits. Scripted tests cover them |
| No rollback of a machine's memory | A documented limit |
| A disk copy from before an earlier loss becomes a wipe | The observers cannot follow batches that return. **A gap:** it hid the first bug |
| Forwarded calls are not duplicated; only direct group messages are replayed | The transport never repeats a frame |
| The minority phase waits for settled members and disk proofs | Progress is promised only then |
| The store's disk is never full, never fails a sync and has no bit flips; no migration runs | Left to the storage module's tests, so these are not combined with cluster faults |
| The backup simulation lists and exports in single pages | **A gap:** it hid the second bug |
| A campaign has one membership fault and one partition at a time, one fault for each process, and no clock fault | It must know when a majority exists. The simulator overlaps them |

## Read, with no bug found

Terms and substitutes, the two clocks, the map's fallback, position jumps, crash suspicion, the group store's recovery, folds, cleaning
and migration, the reactor, peer framing, `core/wire` and the eviction in `ReplicaCache`.

Netty's `ManualIoEventLoop` was compared with its source: `run(0)` blocks without a timeout, and the reactor never passes 0. For zstd-jni,
the S3 SDK, LZ4 and the class-file API, only the call sites were read.

Removed as dead: `RateThreshold`. The repeated code is interface boilerplate, and 15 lines shared by two in-memory indexes for tests.

## Noticed by reading, and left

- A rollback of every disk, or `force-start` of a one-site cluster on an old disk, reuses positions without a jump.
- During a position jump, a node with the old map can briefly report lower positions.
- A backup task's client runs in the node and shares its clock, which is the documented case of two wrong clocks.
- At term 0, a ballot could be reused after a shard has moved away and back while the other voters were silent. That predates these changes, and no
  schedule was built for it.
- Restoring a newer and then an older backup into a new cluster answers a named id that sent messages with `TRANSACTION_UNDONE`.
- A procedure that never returns holds a store snapshot, which keeps segments from being deleted, and deleted rows on disk. [Fixed later](procedure-isolation.md#a-call-that-never-returns).
- The queue of bulk writes drops timed-out waiters only when a permit is released, not on each tick.
- A procedure's child process loads the jars that are on disk when it starts, which may have been replaced.

## Two later test changes

Read by a model that wrote neither.

| Change | As strict? |
|---|---|
| 3117b3f: `StubServer` has no time limit on its request queue | Nearly. The three tests of the limit set the production value, and no assertion changed. But the others no longer noticed an arrival time from the wrong clock, or none. The limit is now the tests' timeout of 30 s |
| 1ad43e4: `SingleSiteTest` configures the address on which the first cluster's node listens | Yes. It still differs from the directory's address, and the error must still name that one |
