# replaced_range_doubles_read_bytes

**Found by** an independent model testing the first fix of [own_deletes_exhaust_read_limit](own_deletes_exhaust_read_limit.md), b2e5281a, which caused it. No release has it.

**Symptom.** A procedure that rewrote every hundredth row and then read its 41 MB was refused for reading 64 MiB.

**Cause.** The second overlay dropped each rewritten row from a stored page, and fetched another page to fill its own.

**Fix.** Only deleted rows extend a range, and a range only moves the start of a fetch.

**Test.** `BufferedTransactionTest.fetchesEachRowOnceInAScanAcrossRewrittenRows`.
