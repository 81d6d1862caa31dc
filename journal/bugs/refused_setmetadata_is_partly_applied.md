# refused_setmetadata_is_partly_applied

**Found by** an independent model that reproduced a lead from a reading of the mail server.

**How it showed.** A SETMETADATA whose second entry was too large answered NO, but had changed the first.

**Cause.** James checks and commits one entry at a time.

**Fix.** `KopraAnnotationManager` checks all sizes first. One transaction then checks the folder's name, the right and the count, and writes all entries.

**Cost.** None.

**Test.** `ImapTest.storesAllMetadataEntriesOfACommandOrNone`.
