# own_deletes_exhaust_read_limit

**Found by** an independent model testing the clients and procedures.

**Symptom.** A procedure that repeated "scan 100 rows, delete them" over 4,000 rows of 1 KB got `LIMIT_EXCEEDED` for reading 64 MiB, and its message became a dead letter.

**Cause.** A scan skips the ranges that its transaction has deleted, but fetched each singly deleted row again. The limit counts fetched rows, so both the count and the work were quadratic. A client's transaction fetched them again over the network.

**Fix.** Before a scan, `BufferedTransaction` takes the range of the previous page up to its first row that is not deleted. The transaction has replaced every stored row in it, which no later write undoes. A fetch that would begin in such a range begins after it.

The first version made those ranges a second overlay, and caused [a loss of data](empty_key_hides_stored_rows.md) and [a wrong refusal](replaced_range_doubles_read_bytes.md).

| Rejected | Why |
|---|---|
| Count only the rows that the procedure sees | The fetching stays quadratic, and a timeout replaces the refusal |
| Remember that a range is empty, and narrow the scan | Each put must invalidate it, and a mistake there is a wrong answer |

**Cost.** A transaction keeps its last page. A scan still steps over the earlier deletes in memory. [Other loops](counter_row_exhausts_read_limit.md) still fetch deleted rows again.

**Tests.** `BufferedTransactionTest.readsEachRowOnceIfItDeletesEachPageAndScansAgain` fails without the fix. `scansBetweenRandomWritesMatchASortedMap` checks the ranges' bounds. The procedure now commits on real processes.
