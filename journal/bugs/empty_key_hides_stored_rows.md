# empty_key_hides_stored_rows

**Found by** an independent model testing the first fix of [own_deletes_exhaust_read_limit](own_deletes_exhaust_read_limit.md), b2e5281a, which caused it. No release has it.

**Symptom.** In a group with a row at the empty key, a transaction that wrote and then scanned twice saw no stored row. `addLong` on 1000 committed 1.

**Cause.** The replaced range ended at the page's first key. An empty end means no bound, so it covered the group. The fix's model test drew no empty key.

**Fix.** Such a page records no range. The ranges no longer affect gets, and only move the start of a fetch.

**Test.** `BufferedTransactionTest.scansBetweenRandomWritesMatchASortedMap` now draws the empty key and checks gets.
