# small_tails_slow_resync

**Found by** the model that fixed [dropped_jump_request_blocks_snapshots](dropped_jump_request_blocks_snapshots.md). That fix adds a store query at startup, which changed the simulator's schedule, and
`JumpScenarioTest.jumpCommitsWhileUncommittedEntriesFillEveryLeader` failed. It was not run on real processes.

**Symptom.** After a power loss of all five sites with about 165 uncommitted entries of 12 KB, three nodes stayed in `STARTING` for 17, 32 and over 35 lease durations. The position jump waited for the first of them.

**Cause.** The resync loads stored tails. While the tails on the heap exceed their budget, `TailLoader` starts one load per settle interval, and otherwise waits for a commit or an eviction.
A node with an unverified disk takes no part in commits, and tails under 16 KiB are not evicted for their size, so the wait freed nothing.

**Fix.** A load does not wait while the disk is unverified and the heap has no large tail.

**Cost.** The same tails reach the heap sooner.

**Not covered.** By reading, a resync can be as slow with large tails that are pinned by its page, or that have a scheduled `OverdueCheck`, which does not run until the disk is verified.

**Test.** That test, which now also requires that all five nodes run.
