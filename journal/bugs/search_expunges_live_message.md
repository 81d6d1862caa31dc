# search_expunges_live_message

**Found by** an independent model testing the mail server.

**How it showed.** A SEARCH after over 2,000 changes reported the messages that arrived meanwhile as expunged, and the session never saw them again.

**Cause.** The second page of changes came from a later position than the cached UID bitmaps.

**Fix.** The reads of a command never go back: each requires the position of the previous one. A prefetch at a later position empties the cache.

**Other places.** The same rule keeps a replica that is behind from supplying the bitmaps, and a FETCH from omitting messages that it has announced.

**Cost.** A command that overlaps a commit may read some rows twice.

**Test.** `FolderIdentityTest.searchExpungesNoMessageThatArrivesBetweenItsReads`.
