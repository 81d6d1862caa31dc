# backup_keeps_deleted_row_in_result

**Found by** an independent model testing backups.

**How it showed.** A procedure deleted a row and returned its value. After the manual's two steps, the only backup still had that value.

**Cause.** A transaction's record stores its result or error, and each backup copied the record.

**The conflict.** A resend after a restore is promised its first result, and a repository is promised to lack deleted values. If the result is the deleted value, only one can hold.
The erasure now wins in exactly that case. The record keeps its position and error code, so the id never executes again, and the resend gets `is_result_erased`. The nodes keep the result.

**Fix.** From cluster version 3, `QuotedRows` compares a procedure's output with the values that the call has read or written. The record stores the keys of the rows that share 9 consecutive bytes with it, and
a checksum of those substrings. An export erases the output unless those rows, at the cut, still have the same substrings. So a result survives a change of the row's other fields, and a move within its own call.
A shorter output counts only if it equals a value, and only until that row's deletion, because the result of a counter must survive the next increment.

| Rejected, by reasoning | Reason |
|---|---|
| Run `erase-deleted` before the backup, which the manual said for a while | It is a weaker promise than that of 0.6.0 |
| Backups omit all results, or each result whose call read a row that has changed | Nearly every resend after a restore would lose its result, such as an order number |
| A hash of each quoted value | A change of a flag in the row would erase the result |

**What remains** is `backup_keeps_unrecognized_result`: a result from before version 3, an encoded copy such as Base64, a fragment of under 9 bytes, and an overwritten value of under 9 bytes.
A procedure can compute any function of a value, so no comparison finds every copy. `erase-deleted` erases those.

**Cost.** A call with an output of at least 9 bytes scans the values that it has used once, at 4 ns a byte on a loaded machine. An output above 64 KiB, or with over 32 KiB of keys or 4 MiB of quoted rows, is in no backup if its call has used a row.
An incremental backup of a changed group with quotes reads all its records and their rows again, and stores only the changed chunks.

**Tests.** `QuotedRowsTest`. `KnownTransactionBugsTest.backupOmitsADeletedValueInAnOlderResult` is an expected failure.
