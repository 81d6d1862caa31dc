# backup_rescans_quoted_rows

**Found by** an independent model testing erasure.

**How it showed.** A procedure returned 24 bytes of a row of 1 MB. With 12,000 stored results, a backup took 78 s instead of 14 s.

**Cause.** The fix of [backup_keeps_deleted_row_in_result](backup_keeps_deleted_row_in_result.md) read and scanned each quoted row again for each record, and ended a chunk after 4 MiB of such reads.

**Fix.** `QuoteChecker` indexes the outputs of a batch of records: the rest of the export's slice, up to 64 KiB of distinct outputs. It scans a row of over 4 KiB once for the batch, and keeps one bit for each substring.
A chunk ends after 32 MiB of reads. The stored format and the set of omitted results are unchanged.

**Cost.** An export holds up to 4 MB for a batch. Records share a scan only within a batch and, for a backup to a file, within a chunk. So results that are spread evenly over hundreds of large rows,
or over more than 32 MiB of rows in a backup to a file, still cost about one scan each. One scan for the whole group would need all its outputs in memory, or a stored index from rows to records. Neither is built.

**Test.** `QuotedRowsTest.exportReadsALargeRowOnceForABatchOfRecords` counts reads.
