# search_modseq_skips_changes

**Found by** an independent model testing the mail server.

**How it showed.** On real processes beside STOREs, `UID SEARCH MODSEQ n` returned a MODSEQ above that of a change which no response named. A client that resumes from that MODSEQ misses the change. Beside an EXPUNGE, a result could also lack its MODSEQ.

**Cause.** James finds the matches with one scan, and their highest MODSEQ with later ones, which can be at a later position.

**Fix.** SEARCH passes its MODSEQ to `SelectedFolder.noteSentModSeq`, as FETCH does. The command then sends every change up to that MODSEQ as an untagged response before its `OK`. If every returned message has been expunged since it matched, the result has the MODSEQ up to which the session is synchronized.

**Cost.** One more read if the folder changed during the SEARCH.

**Test.** `ConcurrentReadTest.searchReportsEveryChangeUpToItsModSeq` and `searchHasAModSeqIfItsMatchIsExpunged`.
