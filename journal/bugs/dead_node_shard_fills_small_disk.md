# dead_node_shard_fills_small_disk

**Found by** an independent model testing the fix for [move_refills_small_disk](move_refills_small_disk.md).

**How it showed.** A dead node's replacement had no space for one large shard. Its disk stayed full and the fault tolerance 0, although another node of the site had space.

**Cause.** A dead member's shard has no learner: its target votes first, and then fetches the rows. The planner asked for disk space only while a shard was not yet on its target.

**Fix.** A shard whose member has a full disk and an unfinished backfill or join goes to the owner with the most free space, by the steps that a drain of such a member uses.
It later returns by an ordinary move, for which `OversizedShards` applies.

**Rejected.** Moving only the largest shard, whose size no member knows.

**Cost.** A disk that another program fills during a backfill causes two more copies of those shards. The return of the large shard fills the disk once more, as `move_refills_small_disk` describes.

**What remains.** The shard now moves, and the dead member is removed. But the copy has grown the WAL, whose files are reused and not deleted. In the report's script they take 129 MiB of a disk of 520 MiB,
so 371 MiB are free where 375 would end the full state, and the script still fails. With a disk of 620 MiB and a shard of 360 MiB it holds, and the fault tolerance returns. Deleting spare WAL files on a full disk was not tried: deletes need them when no space is free.

**Tests.** `MapPlannerTest.deadMembersShardsLeaveAVoterWhoseDiskBecomesFullDuringItsBackfill`, and the expected failure `WriteAheadLogTest.deletesSomeSpareSegmentsOnAFullDisk`.
