# Deleted groups kept data that only a later write would have removed

| Leak | Cause |
|---|---|
| `outage_delays_erasure`: a group that was deleted in the first 30 minutes of a full site's outage kept its log entries on all other voters | Only a write promotes a witness, and a deleted group has no next write |
| Two deleted groups kept each other's messages as dead letters | A dead letter of a deleted receiver is its sender's data, and the sender's deletion cannot find it |

**Fix.** Every 30 minutes, each node's `ErasureSweeper` scans its stored headers, 2,048 in a tick. For a group whose deletion is not stable it submits a `PlacementRefresh`.
For a deleted group with dead letters it asks each sender's leader whether that group is deleted, and then discards its letters. `erase-deleted` does the same at once.

| Rejected option | Reason |
|---|---|
| Promote a witness in the deletion's own entry | The site may not be suspected yet, and every short outage would copy groups |
| A flag in each delivery that says that its sender is deleted | It misses the usual order: the message arrives, and its sender is deleted later |
| Discard in a hidden entry | Built first. The simulator's checker refused it: two reads at one position listed different dead letters |

**What remains.** A sender that is written again before the sweep keeps its dead letters. [outage_delays_erasure](outage_delays_erasure.md) covers an outage in which no live site may store rows.

**Tests.** `ErasureScenarioTest.trimsTheLogOfAGroupThatWasDeletedEarlyInAnOutage`, `DeadLetterScenarioTest.deletedGroupKeepsADeadLetterOnlyUntilItsSenderIsDeleted`. Both fail without the sweep.
