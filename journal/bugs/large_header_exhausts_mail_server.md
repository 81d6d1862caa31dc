# large_header_exhausts_mail_server

**Found by** the model that fixed `mime_part_fetch_is_unbounded`, when it looked for the same mistake elsewhere.

**How it showed.** With a heap of 256 MiB, the APPEND of a message with a header of 85 MB ended in an `OutOfMemoryError`. A delivery takes the same path, so any sender could cause that. A file without an empty line is all header.

**Cause.** James parses the whole header into the heap, to store a message and to search it.

**Fix.** `HeaderLimit` gives James the first 256 KiB, and the server stores all bytes. `TextSearch` scans the undecoded bytes if a field is longer than that.

**Rejected.** Refusing such a message, which bounces mail that 0.6.0 stored with a larger heap.

**Cost.** SEARCH by a field misses one that starts after 256 KiB of header. FETCH returns it.

**Test.** `HeaderLimitTest` and `ResponseTest.storesAndSearchesAMessageWithoutParsingItsWholeHeader`. The heap itself was checked on a real server.
