# restored_leader_loses_commit_without_report

Also `rollback_discards_tail_entry`, which has the same cause. The entries are now saved; the missing report stays open.

**Found by** the author of the saved copies, as a limit. A model that reviewed the known bugs proposed the fix.

**How it showed.** A leader acknowledged a write, and returned to a snapshot before its follower learned of the commit. The follower overwrote the entry, and no disk had it any more.

**Cause.** A node saved an overwritten tail only after its own outage, and deleted the copy once all voters answered. A disk that was given up lost its tails without a copy.

**Fix.** Every discarded tail is saved, in the batch that discards it, in stage `DISCARDED_TAIL`. That includes the node's own proposals, which may repeat an earlier leader's entry.
A node that gives up its disk sends its tails to a member, unless the group was deleted since. `DiscardedTails` bounds them to one day, 16,384 copies and 64 MiB, and an erasure deletes them.
One day, and not five, since it adds to the time for which a deleted row stays on a node that was down.

**Why no report is possible.** In one run, leader C sends its accept to A, and is killed before it syncs its own. In the other, C syncs, acknowledges the write, sends nothing more, and returns to a snapshot from before that sync.
Every disk and every later message is the same. The first run is an ordinary crash, so a report would follow most crashes under load, and hide the true ones.

**A wrong guess.** A removed node first sent its tails only from shards with a new generation. An unnoticed snapshot starts none, as `removedNodeSendsItsTailToAMember` showed.

**Cost.** Two metadata writes for each discarded tail, which the counter `retained_tails` counts. It stayed 0 in 7,256 commits of `bench mail-write` on five sites. A rebuild of an old disk first sends its tails, eight at a time. It needs cluster version 3.

**Tests.** `SavedCopyScenarioTest.commitIsSavedAlthoughNoPeerHasSeenItsRestoredLeaderVote` and `discardedTailIsDeletedAfterADayOrByAnErasure`, `DiskDiscardScenarioTest.removedNodeSendsItsTailToAMember`, and `DiscardedTailsTest`.
On real processes, a failed proposal was listed, exported and erased. The lost commit itself was always reported there, since the follower saw the leader sync before the script could stop it.
