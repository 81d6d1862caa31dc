# counter_row_exhausts_read_limit

The open part of [own_deletes_exhaust_read_limit](own_deletes_exhaust_read_limit.md). A fix was built and undone. Release 0.4.0 has the bug too.

**Found by** an independent model testing that bug's second fix.

**Symptom.** A procedure that scanned and deleted 6 MB in batches, and put its count in a row before the others, got `LIMIT_EXCEEDED`. So does a loop that leaves the first row unchanged, or runs a second scan before each page's deletes.

**Cause.** To end [the doubled reads](replaced_range_doubles_read_bytes.md), the replaced range stops at the page's first row that is not deleted. Only the last page is remembered.

**Attempt,** in 9077acc4: the range passed written rows, and ended at the last deleted one. The script passed. The next tester rewrote 5,000 small rows, deleted the last, and paged through the group:
each page of puts then fetched the same 1 MB after the range, and a procedure that had worked got `LIMIT_EXCEEDED`. Each of three rules moved the wrong refusal to another loop. A fix probably needs a cursor that merges below the page limit.

**Tests.** `BufferedTransactionTest.fetchesNoDeletedRowAgainBehindARowThatItPuts` and `fetchesNoDeletedRowAgainBehindAnUnchangedRow`, expected to fail.
