# counter_row_exhausts_read_limit

**Found by** an independent model testing the second fix of [own_deletes_exhaust_read_limit](own_deletes_exhaust_read_limit.md). Release 0.4.0 has it too.

**Symptom.** A procedure that scanned and deleted 6 MB in batches, and put its count in a row before the others, got `LIMIT_EXCEEDED`.

**Cause.** To end [the doubled reads](replaced_range_doubles_read_bytes.md), the range stopped at the page's first row that was not deleted. That was always the counter.

**Fix.** The range passes written rows, and ends at the last deleted one. It does not end at a put: a scan for that one row would then fetch the next row, which may be far larger.

**Test.** `BufferedTransactionTest.fetchesNoDeletedRowAgainBehindARowThatItPuts`.

**Open.** Behind a stored row that the loop leaves unchanged, deleted rows are still fetched and counted again. Skipping a range in the middle of a page is what doubled the reads in the first attempt.
`fetchesNoDeletedRowAgainBehindAnUnchangedRow` is expected to fail.
