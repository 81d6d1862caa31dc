# put_to_system_group_halts_cluster

**Found by** an independent model testing the operator's commands.

**Symptom.** `kopra put kopra/shard-map map hello` committed. The next change of the shard map, a backup's cut, halted two of three nodes, and
so would every later one.

**Cause.** An admin certificate could write the system group, and `MapStore` parsed the row as something that only a node writes.

**Fix.** `Authorities.checkWritable` refuses a group with the reserved prefix in three places:

| Place | Covers |
|---|---|
| `Node.submitCall` | Every commit from a connection: puts, procedures, deletions, placements and restores. `MapStore` submits below it |
| `ActionExecutor.applyWrites` | A new message, also from a procedure |
| `ActionExecutor.executeMessage` | A message that an earlier release queued. It becomes a dead letter |

The second check was first planned for `Outbox.enqueueMessage`. A restore uses that too, so a backup with such a message would have become
unrestorable.

**Repair.** `MapStore.parseMap` takes a value that does not parse, or has another cluster id, for an absent row. `FallbackAcceptor` had the same
parse and now shares it. The next change starts from the node's own map, and overwrites the row. A well-formed map of the same cluster
that an admin wrote cannot be told from a real one.

**Cost.** None.

**Tests.** `CommitScenarioTest.adminCannotWriteTheSystemGroup`, `MapStoreTest`, and `EvaluatorTest.refusesAnAdminsMessageToASystemGroup` and
`turnsAnEarlierMessageToASystemGroupIntoADeadLetter`.
