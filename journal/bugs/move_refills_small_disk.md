# move_refills_small_disk

Also `move_waits_for_full_target`.

**Found by** an independent model testing moves onto small disks. The second was a known limit of the assignment.

**How it showed.** A node with 240 MiB above its reserve copied a shard of 300 MiB until its disk was full, dropped it, and started again every 12 s. Its other shards lost their vote each time,
and the moves behind that one never ran. And the shards of a dead or draining node waited for a target without space, although another node had space.

**Cause.** The planner knows only the mean size of a site's shards, and did not remember a failed copy. It considered no member but a shard's target.

**Fix.**
- `OversizedShards` compares a learner's reports at the start of a copy and when its disk becomes full. If the store has grown by a quarter of the free space, the oldest unfinished copy is taken for the cause.
  That shard does not move there for an hour, or until the member has half as much free space again. A disk that another program has filled delays nothing.
- A shard that must leave its member, and does not fit on its target, moves to the owner with the most free space. It stays a pending move, and continues to the target when that has space.

The first version counted those shards against their holder's limit of 110% of its target, so a drain stopped before the holder had its own shards.

| Rejected | Reason |
|---|---|
| Report the size of each shard | The store counts bytes by file, and a file has pages of all shards |
| A delay after any full disk | It would delay every concurrent move, and the rebuild after another program has freed the disk |
| Weigh the targets by disk size | It changes the assignment of every site, and still misses one large shard |

A tester found that a drain still waited for a target that counts as full but has bytes above its reserve (`move_waits_for_target_that_counts_as_full`). Such a target now has no space;
`MapPlannerTest.shardsWhoseTargetCountsAsFullMoveToAnotherMember` shows it.

**The copy stops before the disk is full.** A learner notes its free space when a copy starts. When less than an eighth of that, or 1 GiB, is left, it reports itself as full to the controller alone, which cancels the move as before.
On real processes, a shard of 2 GB moved to a node with 1.7 GB above its reserve. Its disk counted as full before. Now 137 MiB stayed free above the reserve.
The cost is that a shard which would leave less than that margin does not move there.

**What remains.** The copy of such a shard is repeated in vain each hour, and after a change of the controller. It still fills a disk whose margin is less than a second or two of copying, and so does the backfill of a dead member's shard.

**Tests.** `FullDiskScenarioTest.moveThatHasFilledItsTargetWaitsForMoreSpace`, whose control is `moveIsRepeatedIfAnotherProgramHasFilledItsTarget`, and `MapPlannerTest.shardsWhoseTargetHasNoSpaceMoveToAnotherMember`.
`moveIsCancelledBeforeItFillsItsTarget` covers the margin. The first replaces a scenario whose members reported no sizes.
