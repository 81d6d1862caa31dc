# watch_never_recovers_behind_large_change

**Found by** an independent model testing the clients.

**Symptom.** After a cut of 3 s, a watch on a 2 MB/s link fetched one change of 8 MiB over and over, 170 MiB in 90 s, and the client's other calls timed out behind it.

**Cause.** A disconnected watch polls for 2 s, so that it notices a recovery. The client discarded any response that arrived over 0.5 s after its timeout.

**Fix.** The node still gets the short timeout, and a `Watch` accepts a late response. The failure detector already closes a connection on which nothing arrives.
`pollChanges` and other calls keep their caller's timeout.

**Cost.** None.

**Test.** `WatchTest.recoversWithAResponseThatOutlastsItsPoll`.
