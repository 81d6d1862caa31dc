# results_keep_deleted_rows

Open: without `erase-deleted`, no fix keeps the promise of named ids. [Backups](backup_keeps_deleted_row_in_result.md) omit such results.

**Found by** the author of [erase_keeps_procedure_results](erase_keeps_procedure_results.md).

**How it shows.** A procedure deletes a row and returns its value. The transaction's record keeps that value on the nodes.

**Why no fix is possible.** Let a call with a named id pop a random value, and let its response be lost. The manual promises that a repeat at any later time gets the first result.
The repeat does not contain the value, so a cluster that can answer it after a restart has the value in its files. Any time limit on the files therefore breaks that promise, and loses the caller's only copy.
The limit of 7 days is promised only for deleted groups, whose results the deletion erases. For rows, the operator decides: `erase-deleted` erases all earlier results.

The proof does not cover generated ids. Their records expire with later commits, so an idle group keeps them. A sweep could expire them, at the cost of a commit in each group that becomes idle. It is not built.

**Test.** `KnownTransactionBugsTest.deletedValueLeavesTheResultOfANamedIdWithinSevenDays` stays as an expected failure.
