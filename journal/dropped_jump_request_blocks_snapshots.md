# dropped_jump_request_blocks_snapshots

A cost of the fix of [recover_reuses_position_for_snapshot_reads](recover_reuses_position_for_snapshot_reads.md), which stays because that bug was a wrong answer.

**Found by** the model that wrote that fix, and shown on real processes by an independent model testing it.

**Symptom.** A site caught up on 40,000 groups after a position jump, and was then isolated. 7,376 snapshot reads gave `NO_MAJORITY`. With 3,000 groups, none did. `status` had said "fully replicated".

**Cause.** Such a replica serves no read until the jump's entry commits. Its request for that entry is only on the heap, and is dropped if it fails, if the node restarts or its disk is full, or if 16,384 others are queued. Any later use of the group with a majority repairs it.

**Open; no fix was built.** The state should be a durable kind of work that background repair visits. After a long outage that commits an entry in millions of groups, so it needs pacing, and must not [fill a WAL without free space](jump_entries_fail_reads_without_space.md).

**Test.** `JumpScenarioTest.isolatedSiteServesASnapshotAfterARestartHasDroppedItsJumpRequest`, expected to fail.
