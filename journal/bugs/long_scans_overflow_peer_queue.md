# long_scans_overflow_peer_queue

**Found by** an independent model testing the clients.

**Symptom.** With three sites, one down and links of 10 MB/s, 60 readers at the witness repeated a scan of 1 MiB. With a `limit` of 1,001, 20 of 24 writes of 300 KiB to other groups timed out. With 1,000, none did.

**Cause.** Two fixes met. [One](witness_watches_overflow_peer_queue.md) refuses a large response on a half-full link if it has results. The other stores the results of long scans as encoded, unknown fields, where `getResultsCount()` does not see them.
Those responses filled the link's queue, which then dropped the leader's accepts.

**Fix.** `Forwarder` also looks for the encoded field.

**Not covered.** A forwarded commit's result, of up to 1 MiB, is never refused: that would turn a known outcome into an unknown one.

**Cost.** Such a scan gets `UNAVAILABLE` on a saturated link, like any other read, and the Java client then asks a full site itself.

**Test.** `ForwardingScenarioTest.forwardedScansLeaveHalfOfTheLinkToReplication`: 19 MB were queued before, against a bound of 10 MiB. Its first version passed without the fix, because only a call with a connection id gets encoded results.
