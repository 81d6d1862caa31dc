# A node keeps reporting a divergence after the group's shard has moved (open)

**Found by** a model that fixed [former_asker_keeps_finding](former_asker_keeps_finding.md), by reading, and shown in the simulator. It was not run on real processes.

**How it shows.** A node has an unrepaired finding when the group's shard moves to another node of its site. `status` then names the group as a problem, also after the repair, until the node is removed or has 16 later findings.

**Cause.** Only a voter sends and receives a group's messages, so the node can neither compare the group nor get a confirmation.

| Option | Why not |
|---|---|
| Discard the finding with the shard | It may be the only report of a fork that is not repaired, and the next comparison is up to seven days away |
| Pass the finding to the node that copies the shard | The right fix, but it needs a new part of the copy protocol. It was not attempted |

**Test.** `PlacementForkScenarioTest.drainedNodeClearsItsFindingOnceTheReplicasAreEqual`, expected to fail.
