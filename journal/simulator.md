# The deterministic simulator

## The problem

The model covers agreement and leases in one group. Liveness, witnesses, trimming, the cache, recovery, queues and
membership had been checked by reasoning only. The simulator must run the real code, fail at the event that is wrong,
and be cheap enough for 100,000 seeds.

## Decisions

**Check from the disk and the wire, not only from client histories.** A client history shows a protocol error only if a
client looks at the right moment. The checker rebuilds each voter from its synced WAL batches, derives what is chosen,
and replays it on a reference model. Most broken rules then fail in the first 24 seeds (mutation-testing.md). A second
check uses only the counters and ids that clients wrote. It has never been the first to fire; it stays because it
shares no assumption with the others.

**A persistent treap as the store.** Every read takes a snapshot and every crash picks an old version, so both must be free.

**Faults count steps as well as time.** A crash at a random time almost never lands inside an iteration or a segment
rotation, so a fault can also fire after N events or disk operations.

**Half of the runs skip the progress phase.** Its requests repair every group, which would hide bugs of background
repair. Five of the eight bugs below are of that kind.

**No duplicates of forwarded calls.** The network contract is at most once, as on a TCP stream, and forwarding relies on
it. Every other message is duplicated and replayed.

A seed takes about 0.13 s of CPU, for about 1,300 operations and 22 faults.

## Bugs found

Seeds are those of the commit before each fix; later commits give them other runs.

| Seed | Check | Cause | Fix |
|---|---|---|---|
| 287 | stale read | A leader that resumed an idle group assumed that every site held its commit position, and said so in `Settled`. Voters then left the accept out of their change lists, and a reader that had missed it read locally | Report as held only acknowledged positions |
| 9615 | retention | A voter with a hung sync asked for entries after a commit position that it then lost in a restart. It took the late reply's gap for trimmed entries, skipped it, and would have spread that position as stable | Skip only through the sender's stable position |
| 902, 1412 | false data loss, WAL durability | After a failed fsync, Linux keeps the unwritten pages readable. Recovery built on such a frame, and the next power loss left a hole: reported as damage in about 2% of seeds, and once a silent loss of three synced batches | Evict the file from the page cache before recovery; the simulated disk follows that contract |
| 937 | convergence | With a tiny cache the replica was evicted between two `Applied` replies, so they never added up to a majority | Pin it during the query |
| 2105 | convergence | A voter with a mark from an abandoned ballot asked the old leader, which passed the fetch on; the new leader answered only the old one | Tell the asker of the higher ballot |
| 181 (under an unrelated mutant) | convergence | Own fetches, passed-on fetches and elections shared one rate limit. Two voters that expected each other to lead suppressed each other on every tick | Separate limits |
| 480, 2173, 2958, 3198 | convergence | A dead tail held a placement change, so its voter never asked the real leader | Ask the owner of the highest ballot first |
| 192 | convergence | An outbox stayed undelivered: each voter expected another to lead, and none said so | Ask for a leader with a fetch |

For the failed fsync I first considered rewriting the last frame in recovery. That puts an acknowledged frame at risk
during the rewrite, and a double-write file has the same failure one level down.

## Errors of the simulator itself

- The replay fault fed on its own frames when a relay sent them on, and ran out of memory. It now ignores relayed frames.
- The commit rule check took the holder from one view of the shard map and the epoch from another, and blamed a joining
  member. I noticed only because a mutant was caught by a check that had nothing to do with it.
- The last phase called a watch unanswered 0.2 s before its timeout (seed 2107). It now waits for the longest timeout.
- Seed 2790 lost two sites' disks just after a map that ended a join was committed, and before any survivor adopted it.
  The survivors had two voters, which needs the recovery command, but the simulated operator waited for a node with the
  lost map. I first tried letting nodes adopt the map from a snapshot read; the survivors were witnesses, so that did
  nothing, and I dropped it. The operator now acts on the newest map that a running node has.

## What I got wrong

When the membership faults arrived, five failures in 4,000 seeds became none in 12,000. Nothing had fixed them: the
seeds had changed, and the mix had thinned. I rebuilt the earlier commit to find the last two bugs above, and checked
the fixes there. A clean run after a change of the simulator says nothing about a failure before it.

## Not covered

RocksDB, gRPC, real threads, backup and restore, entries above 256 KiB (the bulk lane for live entries), and more than
40 groups in a random run. The clock stands still inside one event, so a pause falls between events, never inside one.
