# erased_snapshot_disk_hides_fork

Open. A fix was built and reverted.

**Found by** the models that fixed `rebuild_during_outage_reports_copies`, as the cost of that fix. Release 0.6.0 reported this fork.

**How it showed.** C ran from a snapshot and voted with B, while A was cut off with the first side. C's disk was erased before A returned. A saved its side, and no status named it.

**Cause.** A copy is reported only after a proven rollback. A alone cannot tell this run from one in which C's disk simply failed during A's outage.

**A failed attempt.** Each node recorded the peers that started to answer while another voter was silent, and inferred a rollback if such a peer was lost before all had answered.
That reported this fork, but also [copies after ordinary faults](peer_restart_reports_false_copies.md), which blocked `replace`, `decommission` and `erase-deleted`.

**A second one.** A narrower rule counted only a peer that the same process had seen answer before, and only if it had left the map. The false reports ended, and so did the report of this fork.
B is down while C votes with A. It starts, and finds A silent and C running. It observes the same if A has merely crashed meanwhile.

**Rejected.** Reporting every such copy, as 0.6.0 did: each disk that fails during an outage then blocks `erase-deleted` and `node replace`.

**Tests.** `SavedCopyScenarioTest.forkIsReportedAlthoughTheRestoredDiskIsErased` is expected to fail. `forkIsSavedAlthoughTheRestoredDiskIsErased` shows that the commit is in an unreported copy.
