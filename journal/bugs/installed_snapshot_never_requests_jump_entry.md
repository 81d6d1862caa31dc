# installed_snapshot_never_requests_jump_entry

A regression of the fix of [recover_reuses_position_for_snapshot_reads](recover_reuses_position_for_snapshot_reads.md).

**Found by** an independent model testing that fix.

**Symptom.** A site missed 1,200 writes in each of 8 groups, and caught up after a position jump. When it was isolated later, all 8 snapshot reads gave `NO_MAJORITY`. With 500 missed writes, all succeeded.

**Cause.** A replica that reaches a position after a jump serves no read until the jump's entry commits, and only a committed entry made it ask for that. A replica that is far behind installs a copy of the rows instead.

**Fix.** An installed copy asks too.

**Rejected.** Asking whenever the replica changes: a request that fails at once would repeat without a pause.

**Cost.** One more entry for each such group.

**Test.** `JumpScenarioTest.isolatedSiteServesASnapshotOfRowsThatItCopiedAfterAJump`.
