# mutual_rollback_leaves_nodes_unlinked

Fixed while a third voter runs. Otherwise open.

**Found by** the author of [the fix for running copies](running_clone_sets_production_aside.md), as its cost.

**How it showed.** In a scenario, A and B ran from snapshots of two histories, and each had passed its start-up check with C. Each reported a loss on the other's disk, and neither believed a run that it had not admitted.

**Cause.** Such a report is what a copy of the cluster sends from a peer's address.

**Fix.** The earlier argument looked only at those two nodes. C has admitted the real peer's run, and not a copy's. The node with the higher member id now asks its other peers which run they have on record, with an existing query,
and believes a report from that run. It then restarts, saves what only it has, and is rebuilt. If both gave way, the shard would have no majority.

**Why the rest has no fix.** With C down, B gets the same frames from a rolled-back A as from a copy at A's address. It must give way in the first run, and must not in the second. It has no majority in either until C returns.

**Cost.** One query to each peer per lease, while such reports arrive.

**Tests.** `MutualRollbackScenarioTest`. It has not run on real processes.
