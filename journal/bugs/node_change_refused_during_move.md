# A change of nodes was refused while a shard moved in another site

**Found by** an independent model testing backups during moves.

**How it showed.** Just after `status` said "fully replicated", one of two concurrent `node replace` commands got "Without a1, shard 0 would have 1 running voters".

**Cause.** `status` was right. The other command had started to move shard 0 in site b, and the check counted no voter there. With three sites, any `replace`, `drain` or `decommission` was refused
if a shared shard happened to be moving, although every node ran.

**Fix.** A running former voter counts, since it holds its site's votes until the move ends. The command only records an intent, and the planner starts no move that leaves a shard without a majority.

**Cost.** None.

**Test.** `MapPlannerTest.changeIsAcceptedWhileAShardMovesInAnotherSiteAndWaitsForThatMove`.
