# counter_row_exhausts_read_limit

The open part of [own_deletes_exhaust_read_limit](own_deletes_exhaust_read_limit.md). A fix was built and undone. Release 0.4.0 has the bug too.

**Found by** an independent model testing that bug's second fix.

**Symptom.** A procedure that scanned and deleted 6 MB in batches, and put its count in a row before the others, got `LIMIT_EXCEEDED`. So does a loop that leaves the first row unchanged, or runs a second scan before each page's deletes.

**Cause.** To end [the doubled reads](replaced_range_doubles_read_bytes.md), the replaced range stops at the page's first row that is not deleted. Only the last page is remembered.

**Attempt,** in 9077acc4: the range passed written rows, and ended at the last deleted one. The script passed. The next tester rewrote 5,000 small rows, deleted the last, and paged through the group:
each page of puts then fetched the same 1 MB after the range, and a procedure that had worked got `LIMIT_EXCEEDED`. Each of three rules moved the wrong refusal to another loop. A fix probably needs a cursor that merges below the page limit.

**Tests.** `BufferedTransactionTest.fetchesNoDeletedRowAgainBehindARowThatItPuts` and `fetchesNoDeletedRowAgainBehindAnUnchangedRow`, expected to fail.

**Fixed in 0.6.0.** All three rules guessed from the merged page which stored rows could be skipped. `ScanCache` lies below the overlay instead, and remembers
the ranges that it has fetched with their rows. Those never change, so no write invalidates it, and a scan fetches only the gaps. The read limit is
charged below it, and so counts each stored row once. `replacedRanges` is gone.

The cache starts at the transaction's first delete, with the page before it. Otherwise a download or an export would keep all that it reads, and every scan of a
mail procedure would fill a tree. A client's cache is cleared at 64 MiB. A scan still steps over its transaction's earlier deletes in memory.

The two tests now pass. `randomScansAfterADeleteMatchASortedMapAndFetchEachRowOnce` and `scansBetweenRandomWritesMatchASortedMap`, which draws the empty key, compare it with a sorted map.
