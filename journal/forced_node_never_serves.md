# A forced node serves nothing while another shard of a skipped peer lacks a majority

**Open.** Only the reporting is fixed.

**Found by** an independent model testing [the fix that gives up skipped peers](k9_diverged_replicas_never_repaired.md).

**How it showed.** Site c had two nodes, and b1 and c2 were down. c1 rebooted and was forced to start. The command succeeded, but none of c1's groups was writable, and `status` counted them as available. 0.2.0 served them.

**Cause.** c1 serves no group until a map has removed b1. The planner removes a member only if each of its shards has a running majority without it, and c2's shards had only a1.

| Option | Why not |
|---|---|
| Remove b1 anyway | If b1 returned and c2 did not, a commit that only those two held would be set aside, in a shard that the command did not concern |
| Let c1 serve without removing b1 | That is the fork which the removal prevents |
| Give up b1 only in c1's shards | Probably right, but not attempted: a member is given up by its id and sets its whole disk aside, so this needs a loss per shard in the map, the start-up check and storage |

**What changed.** A running node that waits for a position jump says so in `waiting_reason`. `status` lists that as a problem and does not count the node's vote. `force-start` returns only when the node serves, and otherwise fails with the reason at its timeout.
The reason does not name the shard. Starting or forcing b1 or c2 ends the wait.

**Tests.** In `ForcedStartScenarioTest`, `forcedNodeServesWhileAnotherShardOfTheSkippedMemberLacksAMajority` is the expected failure, and `forcedNodeReportsItsPendingJumpUntilItServes` shows the report.
`ClusterStatusTest.countsNoVoteOfARunningNodeThatWaitsForAJump` covers `status`.
