# small_tails_slow_resync

**Found by** the model that fixed [dropped_jump_request_blocks_snapshots](dropped_jump_request_blocks_snapshots.md). That fix adds a store query at startup, which changed the simulator's schedule, and
`JumpScenarioTest.jumpCommitsWhileUncommittedEntriesFillEveryLeader` failed.

**Symptom.** After a power loss of all five sites with about 165 uncommitted entries of 12 KB, three nodes stayed in `STARTING` for 17, 32 and over 35 lease durations. The position jump waited for the first of them.

**Cause.** The resync loads stored tails. While the tails on the heap exceed their budget, `TailLoader` starts one load per settle interval, and otherwise waits for a commit or an eviction.
A node with an unverified disk takes no part in commits, and tails under 16 KiB are not evicted for their size, so the wait freed nothing.

**Fix.** A load does not wait while the disk is unverified and the heap has no large tail.

**Cost.** The same tails reach the heap sooner.

**Test.** That test, which now also requires that all five nodes run.

## On real processes, and with large tails

An independent model testing position jumps found the same bug on f5b91470. Three sites with 900 MiB nodes and `--bandwidth 1` each write 14 KB values to 2,500 groups for 25 s, and then all lose power.
The resync finished about 90% of the shards in 47 s, and then under one a second, in 3 of 3 runs. With the disk proofs kept, all nodes ran after 15 s; with a 3,000 MiB heap, after 61 s.

| Build | Values | A majority runs after | First commit after |
|---|---|---|---|
| f5b91470 | 14 KB | 273 s | 576 s |
| The fix above | 14 KB | 30 s | Not measured |
| The fix above | 14 KB, and a tenth 20 KB | 30 s | 135 s |
| The fix above | 20 KB | Over 105 s: two nodes had about 250 shards left, at one a second | Not measured |
| The second fix | 20 KB | 45 s, in 2 of 2 runs | 148 s, in the run that measured it |

Other rows are single runs. The machine was overloaded, and the states were sampled every 15 s.

**Cause.** A resynced replica has a scheduled `OverdueCheck`, which prevents the eviction of its tail, and no check ran until the disk was verified. Also, one large tail on the heap disabled the first fix.

**Second fix.** The checks run during a resync. A load then waits only while large tails take a quarter of the budget.

**Cost.** During a resync, large tails can take a quarter of the budget in addition to the small ones, and the work index is written sooner.

**Tests.** `TailResyncScenarioTest` has one test for each of the two changes, which fails without it.

**Still open.** [pinned_tails_slow_resync](pinned_tails_slow_resync.md). Also, on these slow links the first commit comes about 100 s after the majority, while each node receives about 2 MB/s.
The tester saw 450 MB received for at most 105 MB of tails, and suspects repeated sends of small entries. That was not investigated.
