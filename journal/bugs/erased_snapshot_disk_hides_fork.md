# erased_snapshot_disk_hides_fork

**Found by** the models that fixed `rebuild_during_outage_reports_copies`, as the cost of that fix. Release 0.6.0 reported this fork.

**How it showed.** C ran from a snapshot and voted with B, while A was cut off with the first side. C's disk was erased before A returned. A saved its side, and no status named it.

**Cause.** A copy was reported only after a proven rollback. A alone cannot tell this run from one in which C's disk simply failed during A's outage.

**Fix.** B can tell. A node that returns to a snapshot is silent first, and then answers again. So `UnverifiedPeers` records each peer that starts to answer while another voter of its shards is silent, until all have answered for a lease duration.
If such a peer is lost first, the node records a rollback, and its heartbeats tell the others. Both facts are in its `NodeRecord`, so they outlast a restart.

**Rejected.** Reporting every such copy, as 0.6.0 did: each disk that fails during an outage then blocks `erase-deleted` and `node replace`.

**Cost.** A false report still follows if a voter restarts during another's outage, and then loses its disk before that ends. No remaining node has evidence that separates this from the fork.
A node writes its record when that set of peers changes. `NodeRecord` and `Heartbeat` each have a new field in cluster version 3.

**Test.** `SavedCopyScenarioTest.forkIsReportedAlthoughTheRestoredDiskIsErased`. `rebuildDuringAnOutageReportsNothing` still passes.
