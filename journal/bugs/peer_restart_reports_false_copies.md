# peer_restart_reports_false_copies

Also `killed_joiner_reports_false_copies`, which has the same cause. No release had either.

**Found by** an independent model testing recoveries on real processes.

**How it showed.** During the outage of a1, b1 restarted and another node's disk was replaced. `fork list` then had 20 copies, and `erase-deleted` failed, although no commit was lost.
A joining node that was killed while a site was paused caused 18 copies with no lost disk.

**Cause.** The fix of [erased_snapshot_disk_hides_fork](erased_snapshot_disk_hides_fork.md) inferred a rollback from the loss of a peer that had started to answer during an outage.
Every peer starts to answer a new process. A joiner whose shards had returned also took its former peers for lost.

**Fix.** That inference is removed. Only a proven rollback makes a copy reported, and heartbeats still carry its time.

**Cost.** `erased_snapshot_disk_hides_fork` is open again. Its file has the narrower rule that failed.

**Tests.** `SavedCopyScenarioTest.peerRestartBeforeADiskReplacementReportsNothing` and `killedJoinerCausesNoReportInALaterDiskReplacement`.
