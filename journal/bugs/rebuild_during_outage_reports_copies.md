# rebuild_during_outage_reports_copies

**Found by** the fault campaigns, with over 7,000 copies in one run.

**How it showed.** Replacing a disk while another voter returned left saved copies, although nothing was lost. They blocked `erase-deleted` and the node's removal, and hid true reports.

**Cause.** A returning node saves what it cannot compare, and reported that if any voter was rebuilt. Only a voter that has run from a snapshot of memory can have caused a fork.

**Fix.** A node whose rollback is proved says so to its peers for a lease duration before it gives up its disk. Only then do they report those copies.
Otherwise a copy is *retained*: it is no problem in `kopra status`, `fork list --unreported` shows it, and it is deleted after five days or by an erasure.

**Why they are not deleted.** Take a run in which a node resumes from a snapshot, commits with one peer, and is erased before the other returns. Take another in which it only loses its disk.
The peers can receive the same messages in both, apart from entries that the longer log has trimmed, and [telling those apart needs unbounded state](../unequal-forks.md#logs-of-unequal-length).

**Rejected.** Skipping the save if the row sites that have applied the position leave no other majority. Most false copies are of the last 0.7 s before a failure, which is not stable yet.

**Cost.** The first of those runs is now saved but not reported. The same holds at a peer that is down for the whole announcement. One field in `ProgressQuery` and a stage of `SavedCopyRecord`, from cluster version 3.

**Test.** `SavedCopyScenarioTest.rebuildDuringAnOutageReportsNothing`. The other tests there, and `ForkSimulationTest`, still require the reports after a snapshot.
