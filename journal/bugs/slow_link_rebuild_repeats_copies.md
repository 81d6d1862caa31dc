# slow_link_rebuild_repeats_copies

**Found by** an independent model testing membership.

**Symptom.** At 2 MB/s, a rebuild had applied 370 MB of 288 MB after 331 s, and finished 7 of 49 groups.

**Cause.** A chunk that only waited in the link's queue counted as lost after 2 s. Each retry queued all unacknowledged chunks again, and the fourth restarted the group. The source closed a stream when it sent the last chunk.

**Fix.** An overdue receiver asks for the stream's progress instead of its chunks. The source answers on the live lane that the stream is open, which resets the count of attempts. It answers on the bulk lane with
the number of chunks that it has sent. That lane keeps its order, so a chunk that is missing then is lost, and only that causes a resend. A stream stays open until its last chunk is acknowledged, and its reads
[wait for the link](rebuild_exhausts_source_heap.md).

**A failed attempt.** The first version used the live lane only while the link had 4 MiB queued. At 128 KB/s a shorter queue also outlasts all attempts.

**Result.** The report's rebuild applied exactly 288 MB, at the link's rate.

**Cost.** A lost chunk is resent one round trip later.

**Test.** `TransferMemoryScenarioTest.rebuildOverASlowLinkSendsEachEntryOnceAndFewAtATime`.
