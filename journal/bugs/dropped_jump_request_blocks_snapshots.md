# dropped_jump_request_blocks_snapshots

A cost of the fix of [recover_reuses_position_for_snapshot_reads](recover_reuses_position_for_snapshot_reads.md), which stays because that bug was a wrong answer.

**Found by** the model that wrote that fix, and shown on real processes by an independent model testing it.

**Symptom.** A site caught up on 40,000 groups after a position jump, and was then isolated. 7,376 snapshot reads gave `NO_MAJORITY`. With 3,000 groups, none did. `status` had said "fully replicated".

**Cause.** Such a replica serves no read until the jump's entry commits. Its request for that entry was only on the heap, and was dropped if it failed, if the node restarted or its disk was full, or if 16,384 others were queued. Only a later use of the group with a majority repaired it.

**Fix.** The state is a kind of work, `WorkKind.JUMP_ENTRY`, which follows from the header's `required_jump_offset`. It therefore reaches the on-disk work index when it is overdue, and `BackgroundRepair` repeats the request.
The queue on the heap remains, so that the first request does not wait for the index.

| Rule for requests from the index | Reason |
|---|---|
| At most 1,600 a second by default, while fewer than 256 are pending, and after a catch-up has ended | A long outage can leave millions of such groups |
| None while a live voter's disk is full | The entries would [fill its WAL](jump_entries_fail_reads_without_space.md) |
| None without a responsive majority | They would fail. Such a pass loads no replica |

Queued and pending background requests count as lagging groups, so `status` waits for them. The count omits groups that are only in the index: it is too low during a long pass, and can be 0 between passes or while a rule defers the requests.

**Cost.** One index key for each overdue group, and one empty commit for each group whose request was dropped before. No release has written `required_jump_offset`, so no stored header lacks its key.

**Tests.** `JumpScenarioTest.isolatedSiteServesASnapshotAfterARestartHasDroppedItsJumpRequest`, `failedJumpRequestCountsAsLagAndIsRepeated` and `jumpRequestIsNotRepeatedWhileAVotersDiskIsFull`.

On three real processes, a site 200 ms from the others caught up on 40,000 groups, and the others were killed once `status` said "fully replicated". Before the fix that was after 33 s, and 19,008 snapshot reads gave `NO_MAJORITY`.
With it, that was after 56 s, and none failed. Each is one run on four contended cores.
