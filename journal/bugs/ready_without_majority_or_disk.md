# ready_without_majority_or_disk

**Found by** an independent model testing the metrics and alerts.

**Symptom.** `/ready`, documented as "while the node serves requests", returned 200 on a node with a stalled WAL, and on one that was cut off and refused every write.

**Cause.** The text was vague; the check is unchanged. With syncs of one of three nodes delayed by 90 s and `wal_stalled` at 1, commits and current reads through that node succeeded for groups of all three homes and
for a new group. A node without a majority still serves snapshot reads. If readiness followed the majority, an orchestrator would withdraw every node at once, and those reads with them.
A stuck store and a node that is still copying its first shards were not measured.

**Fix.** docs/configuration.md says what the check covers, and names the alerts for the rest.

**Cost.** None.

**Test.** None, as only the text changed.
