# A forced node served nothing while another shard of a skipped peer lacked a majority

**Found by** an independent model testing [the fix that gives up skipped peers](k9_diverged_replicas_never_repaired.md).

**How it showed.** Site c had two nodes, and b1 and c2 were down. c1 rebooted and was forced to start. The command succeeded, but none of c1's groups was writable, and `status` counted them as available. 0.2.0 served them.

**Cause.** c1 serves no group until a map has removed b1. The planner removes a member only if each of its shards has a running majority without it, and c2's shards had only a1.

| Option | Why not |
|---|---|
| Remove b1 anyway | If b1 returned and c2 did not, a commit that only those two held would be set aside, in a shard that the command did not concern |
| Let c1 serve without removing b1 | That is the fork which the removal prevents |
| Hand c1's shards to a new, vacant member of site b | Two members would have b1's name and address, and b1 would delete those shards, which may hold the only copy of commits |
| Let b1 copy c1's shards again | A copy continues from the replicas on the disk, so it would keep the abandoned history |

**Fix.** If b1 cannot be removed, the map marks it as abandoned, and makes its join in each of c1's shards vacant. It neither votes in those, nor copies them, nor is copied from, and c1 serves. b1 goes on voting in its other shards.
It gets no new shard and deletes none. Once each of its shards has a running majority without it, it is removed as before, sets its whole disk aside, and is rebuilt. So storage needed no loss per shard, which a first attempt had assumed.

An abandoned member remembers votes that the forced disk lacks, so its reports of a loss are ignored. The forced process knew whom it had skipped, but its successor does not. I first ignored only members that the map marks.
The test then restarted c1, and c1 set its data aside in the moment after b1's removal, which left its shards no majority. Reports of removed members are now ignored too. No vote's safety depends on them, since such a member may as well be dead.

**Cost.** c1's shards have no voter in site b until b1 is rebuilt, even if b1 returns earlier.

**Other places.** After a site's reboot, each forced node now gives up the skipped peers in its own shards, and waits for no neighbor, except for a majority of the system shard. Two forced members are no longer
[rebuilt in turn](forced_pair_rebuilt_during_outage.md) because a third shard needs the skipped one.

**Reporting.** A running node that waits for a position jump says so in `waiting_reason`. `status` lists that and an abandoned member as problems. `force-start` returns only when the node serves.
If it fails, its message says that the nodes remain forced until they restart.

**Tests.** `ForcedStartScenarioTest`: `forcedNodeServesWhileAnotherShardOfTheSkippedMemberLacksAMajority` failed before the fix. `skippedMemberKeepsItsOtherShardsUntilTheyCanRebuildIt` forces an old disk, while only b1 and c2 have the other shard's commits.
`ForceStartTest` covers the command's wait and messages, and `ClusterStatusTest.countsNoVoteOfARunningNodeThatWaitsForAJump` covers `status`.
