# results_keep_deleted_rows

Fixed for the generated ids of an idle group. Open for named ids: without `erase-deleted`, no fix keeps their promise. [Backups](backup_keeps_deleted_row_in_result.md) omit such results.

**Found by** the author of [erase_keeps_procedure_results](erase_keeps_procedure_results.md).

**How it shows.** A procedure deletes a row and returns its value. The transaction's record keeps that value on the nodes.

**Why no fix is possible for named ids.** Let a call with a named id pop a random value, and let its response be lost. The manual promises that a repeat at any later time gets the first result.
The repeat does not contain the value, so a cluster that can answer it after a restart has the value in its files. Any time limit on the files therefore breaks that promise, and loses the caller's only copy.
The limit of 7 days is promised only for deleted groups, whose results the deletion erases. For rows, the operator decides: `erase-deleted` erases all earlier results.

**Fix for generated ids.** Only later commits expired their records, so an idle group kept them for ever. `IdleIdSweeper` now selects the groups with `has_row_quotes` whose newest id is a day old.
It notes the history id, and waits one deduplication window on the monotonic clock, so that no wrong clock shortens that window. If the group has had no entry since, and a majority's clocks confirm the age,
a hidden entry raises the floor above all its ids. The first pass starts 10 minutes after the node, and each other one 6 hours after the previous has ended.

On three real nodes, a resend of a two-day-old id got the popped value before the fix, and `TRANSACTION_ID_TOO_OLD` after it. A recent id kept its result, and the position did not change.

**Cost.** A scan of the headers in each pass, and one commit when such a group becomes idle. `resolveCommit` then gets `Unknown` for its ids, as in a busy group.
A member waits for at most 16,384 groups at a time, which is about 2 million a day with the default window.

**What stays.** A group without a recognized quote gets no such commit, so it keeps an encoded copy of a value, or a result from before cluster version 3.
Neither does a group that gets a generated id every day, which needs many ids to expire the earlier ones, or one with a message, timer or named id in every window.

**Tests.** `IdleIdsTest` covers the leader's step; only the real run covers the pass. `KnownTransactionBugsTest.deletedValueLeavesTheResultOfANamedIdWithinSevenDays` stays as an expected failure.
