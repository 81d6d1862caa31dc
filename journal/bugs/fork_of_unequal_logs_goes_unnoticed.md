# fork_of_unequal_logs_goes_unnoticed

Fixed for a late repair, a missed rebuild and a full disk. Open for a crash or restart.

**Found by** the author of [the rule for unequal logs](../unequal-forks.md#logs-of-unequal-length), as its limits.

**How it showed.** The shorter side of a fork was discarded without a copy if its node reached the group over 9 minutes after its return, had been down for the restored node's whole rebuild, or had a full disk.

**Cause.** A fixed time stood for the end of the background repair, and only a join in the node's own map made a voter suspect. A full disk abandoned the background copy, whose data was already discarded.

**Fix.** The suspicion now lasts while the node has lagging groups. Heartbeats carry the time of the latest known rollback, and a node that learns of a new one suspects all voters of the shards that it has not verified.
A background save whose disk is or becomes full starts again from its snapshot, and sends its pages to another node (cluster version 3). It tries four receivers.
If all fail, the waiting saves try none, since their snapshots prevent the cleaning of the full disk.

**Cost.** A node that returns during or after the rebuild of any old disk may report copies that hold no lost commit. Before, that needed its return during the rebuild.
A receiver cannot verify the shard for the sender, so it keeps such a copy for five days, and reports it if a rollback is proved.
A node with a full disk handles no receipt during a resync, so it holds the snapshots until that ends, and may send a copy twice.

**Still open.** The copy is made in the background, so a crash, 16,384 waiting saves, or full disks on all receivers lose it. The suspicion is on the heap, so a restart after the rebuild ends it.

## Attempts that were not released

| Built | What it showed |
|---|---|
| `Learner`, `Acceptor` and a witness's trim wait until the copy is durable. Resyncs and row transfers do not wait | It passed the test of the crash, and 200 seeds. But it delays the group's votes when the third site is down, also without a fork. On real processes with a group of 500 MB, the first commit after the node's restart took 30.3 and 31.7 s, against 8.4 and 9.5 s. That case needs two ordinary failures, and the bug a snapshot of memory and a crash |
| The rebuilt sites of each shard are stored, and a start opens their windows again | It passed the test of the restart, in the same build. It adds a stored record, prolongs the time of false reports, and has not been shown on real processes |

**Tests.** In `UnequalForkScenarioTest`: `shorterSideIsSavedAlthough` with `ItsNodeReachesTheGroupLate`, `ItsNodeHasMissedTheRebuild`, `ItsDiskIsFull`, `ItsDiskFillsDuringTheSave` and `ItsNodeResyncsOnAFullDisk`,
and `saveOfAFullDiskRestartsAfterAReceiptTimeout`. `ItsNodeCrashesAfterTheSkip` and `ItsNodeRestartsAfterTheRebuild` show the remainder.

Only the full disk has run on real processes, and without a fork: a demoted node returned to a log that it could not compare, while the third site was down. A peer then had all 30 of its rows. Before the fix, no node listed a copy.

The code of the delayed discard and the stored suspicion is commit ca3ccd6b.
