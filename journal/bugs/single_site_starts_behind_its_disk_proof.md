# A one-site cluster served from a disk that was behind its proof

**Found by** an independent model testing restarts.

**How it showed.** After an old copy was put back, or the last WAL frame was damaged, the node ran at once, returned an old value and reused a position.

**Cause.** `StartupCheck` computed the loss and printed it, but `passIfComplete` never tested it. With no peers, every other condition holds. No test had one site and a loss.

**Fix.** The check does not pass until `force-start` clears the flag. A waiting node writes neither a batch nor its proof, so a restart waits again, and the right disk can still be put back.

**Other places.** With more sites, a disk that is behind its proof counts as having none, and resyncs.

**Cost.** None.

**Test.** `SingleSiteScenarioTest`, with both kinds of loss; both fail without the fix.
