# fork_of_unequal_logs_goes_unnoticed

Two of its five cases are fixed.

**Found by** the author of [the rule for unequal logs](../unequal-forks.md#logs-of-unequal-length), as its limits.

**How it showed.** The shorter side of a fork was discarded without a copy if its node reached the group over 9 minutes after its return, or had been down for the restored node's whole rebuild.

**Cause.** A fixed time stood for the end of the background repair, and only a join in the node's own map made a voter suspect.

**Fix.** The suspicion now lasts while the node has lagging groups. Heartbeats carry the time of the latest known rollback, and a node that learns of a new one suspects all voters of the shards that it has not verified.

**Still open.** The copy is made in the background, so a crash, a full disk or 16,384 waiting saves lose it. The suspicion is on the heap, so a restart after the rebuild ends it.
Exact detection needs unbounded state. Saving before the discard would hold back the group's votes after every outage in which a second voter is silent. Saving on another node would keep
the rows of every such group there for five days, since that node cannot verify the shard. Neither was built.

**Cost.** A node that returns during or after the rebuild of any old disk may report copies that hold no lost commit. Before, that needed its return during the rebuild.

**Tests.** `UnequalForkScenarioTest.shorterSideIsSavedAlthoughItsNodeReachesTheGroupLate` and `shorterSideIsSavedAlthoughItsNodeHasMissedTheRebuild`. `shorterSideIsSavedAlthoughItsDiskIsFull` shows the remainder. They have not run on real processes.
