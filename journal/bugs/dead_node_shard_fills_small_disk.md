# dead_node_shard_fills_small_disk

**Found by** an independent model testing the fix for [move_refills_small_disk](move_refills_small_disk.md).

**How it showed.** A dead node's replacement had no space for one large shard. Its disk stayed full and the fault tolerance 0, although another node of the site had space.

**Cause.** A dead member's shard has no learner: its target votes first, and then fetches the rows. The planner asked for disk space only while a shard was not yet on its target.

**Fix.** A shard whose member has a full disk and an unfinished backfill or join goes to the owner with the most free space, by the steps that a drain of such a member uses.
It later returns by an ordinary move, for which `OversizedShards` applies.

**Rejected.** Moving only the largest shard, whose size no member knows.

**Cost.** A disk that another program fills during a backfill causes two more copies of those shards. The return of the large shard fills the disk once more, as `move_refills_small_disk` describes.

**Tests.** `MapPlannerTest.deadMembersShardsLeaveAVoterWhoseDiskBecomesFullDuringItsBackfill`.

## The WAL kept the disk full

The shard then moved, but its copy had grown the WAL, whose files are reused and not deleted. They took 129 MiB of a disk of 520 MiB, so it stayed full.

**Fix.** If a WAL of two segments would end the full state, the node writes back its replicas, requests a checkpoint, and deletes the other segments.
A disk that would stay full keeps them, because another program could take their space, and deletes need it.

**Failed attempt.** Deleting only the spare segments passed its unit test, and freed nothing on a real node. An idle node keeps the last 256 MiB of its WAL as its redo window, so no segment was spare.

**Result.** One group filled a disk of 480 MiB and was deleted. Before, puts were still refused 45 s later, with a WAL of 126 MiB. Now they commit after 2 s, with 64 MiB. The run had one node, and no move.

**Cost.** A disk that only its WAL makes full alternates between both states under writes, where it used to stay full.

**Tests.** `StoragePipelineTest.fullDiskShrinksTheWalOfAnIdleNode` and `WriteAheadLogTest.deletesExcessSegmentsOnlyIfThatFreesEnough`.
