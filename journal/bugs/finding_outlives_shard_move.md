# A node kept reporting a divergence after the group's shard had moved

**Found by** a model that fixed [former_asker_keeps_finding](former_asker_keeps_finding.md), by reading, and shown in the simulator.

**How it showed.** A node had an unrepaired finding when the group's shard moved to another node of its site. `status` then named the group as a problem, also after the repair, until the node was removed or had 16 later findings.

**Cause.** Only a voter sends and receives a group's messages, so the node could neither compare the group nor get a confirmation.

**Fix.** The node sends the finding to its site's member of the shard, after each map change and once per lease duration (`FindingTransfers`). The receiver stores it and schedules rechecks.
It acknowledges once it votes and its WAL is synced, and the sender then deletes its copy. Both messages name the shard's epoch, so a delayed acknowledgment cannot delete a finding that was transferred back. That check is by reasoning, and has no test.

| Option | Why not |
|---|---|
| Discard the finding with the shard | It may be the only report of a fork that is not repaired, and the next comparison is up to seven days away |
| Send it in the shard copy | The node may be down during the copy |

**Cost.** One new kind of peer message. A transferred finding counts among the receiver's latest 16. A node that is removed before it can send a finding still loses it.

**Tests.** `PlacementForkScenarioTest.drainedNodeClearsItsFindingOnceTheReplicasAreEqual` and `findingMovesWithItsShardDespiteLostMessagesAndRestarts`.

On five real nodes, the reporting node was stopped, drained and restarted. Before the fix it still named the group 40 s later. With it, the new member logged the finding, and no node named the group after about 15 s.
