# results_keep_deleted_rows

Also `backup_keeps_deleted_row_in_result`. Open: without `erase-deleted`, no fix keeps the promise of transaction ids.

**Found by** an independent model testing backups, and by the author of [erase_keeps_procedure_results](erase_keeps_procedure_results.md).

**How it showed.** A procedure deleted a row and returned its value. The transaction's record kept that value, on the nodes and in every later backup.

**Why both promises cannot hold.** A repeat of a named id gets the first result for ever, also after the restore of a backup that has the id. Here the result *is* the deleted value.
Whatever can answer that repeat has the value. For a queue's `pop`, the result is also the only copy that the caller can still get after a lost response.

| Option | Objection |
|---|---|
| Backups omit results | After every restore, each repeat gets `is_result_erased`, which programs take for a deleted group. It loses confirmed data by default |
| Results expire after five days | The same for every named id, without a restore |
| Erase a result when a row that its call has read is deleted | The record would need the call's read set, and each delete a search of all records. The `pop` would lose its result at once |
| A sweep expires the generated ids of idle groups | It keeps both promises, but costs a commit in every group that becomes idle, and leaves the named ids. Not built |

So the operator chooses: `erase-deleted` erases all earlier results, and a backup that follows it has none. The manual's steps for erasing a row from a repository lacked that command, and now begin with it.

**Test.** `KnownTransactionBugsTest.deletedValueLeavesTheResultOfANamedIdWithinSevenDays` stays as an expected failure.
