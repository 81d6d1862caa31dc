# watch_stalls_at_full_disk

**Found by** an independent model testing full disks.

**Symptom.** A watch at a site whose disk had no space for missed puts got the first missed change, through another site, and then none while the disk stayed full.

**Cause.** After that change, the watch's position was above the local replica's. Such a poll waits for the replica to catch up, without the limit of one lease that other polls have. It used the client's whole timeout, and the next poll started at the same site.

**Fix.** The limit also applies while the disk is full. The poll then gets `UNAVAILABLE`, and the client asks another site.

**Rejected.** Forwarding the watch. It would save the lease, but the route of a watch ignores disk space at every hop, and a witness could send it back.

**Cost.** At such a site each poll loses one lease. A gRPC client there, or at a witness that forwards to it, gets `UNAVAILABLE` and must ask another site itself.

**Test.** `FullDiskScenarioTest.watchThatIsAheadOfAFullDiskMovesToAnotherSite`.
