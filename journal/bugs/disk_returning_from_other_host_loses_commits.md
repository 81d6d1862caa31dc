# disk_returning_from_other_host_loses_commits

**Found by** the authors of the sync watermark, by reading.

**How it showed.** A disk ran on another host, was rolled back, and returned to its first host. The old watermark matched it, so the node needed only a majority, and forked its groups with a peer that had missed the lost commits.

**Cause.** That peer had seen the incarnation on the other host, but only its resync. Such an incarnation does not count against the disk, so that an operator can still put the latest one back.

**Fix.** The peer names that incarnation in its report. A node whose disk lacks it discards its watermark, and so needs every voter or a verified majority without itself.
A start without a watermark has resynced with all other voters or with a majority of them, after a checkpoint there. So every later majority has a peer with that record.

**Not covered.** A start that was forced on the other host, since its skipped peers have seen nothing. The map gives those up.

**Cost.** One field in `ProgressReport`.

**Test.** `DiskDiscardScenarioTest.diskThatReturnsFromAnotherHostWaitsForAllVoters`.
