# restore_scans_group_in_small_pages

**Found by** an independent model testing the repairs of global indexes.

**How it showed.** The restore of an ordinary group with 20,000 rows took about 100 s instead of 4 s from a site 30 ms away, if its id ended in a digit.

**Cause.** A regression of f3f6cbf1. The search for index entries skipped to the next first key element after each page of 16 rows, which saves nothing if all first elements differ.

**Fix.** The search ends after 16 pages. An index group has one first element for each index, so its first page has an entry or a registration.
A growing page size was not built: it would still read the whole group twice.

**Cost.** At most 32 small reads for each restored group. Entries that follow 16 or more first elements of the application's own rows in an index group can be missed, and the restore then rebuilds nothing.
By reading, an ordinary key with the form of an entry, such as `("user:17", "a", "b")`, still causes one read of every group's schema.

**Test.** `IndexEntryScanTest`: 313 scans without the limit.
