# drained_node_counts_as_stopped

**Found by** an independent model testing the operator's tools. It came with [removed_node_keeps_data](removed_node_keeps_data.md).

**How it showed.** After `node drain` and `node decommission` of a running node, every `erase-deleted` failed and asked for `--wiped`.

**Cause.** A settled cluster probes its members rarely. A drained one has nothing to move, so the first plan removed it before any probe, and took the missing report for a stopped node. The same gap skipped the wait for its unchecked shards.

**Fix.** A leaving member stays until a probe has shown that it runs or is down.

**Cost.** The removal of a drained node that is stopped takes five lease durations.

**Test.** `MapPlannerTest.drainedNodeIsRemovedOnlyAfterAProbe`.
