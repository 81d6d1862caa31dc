# watch_stalls_at_full_disk

**Found by** an independent model testing full disks.

**Symptom.** A watch at a site whose disk had no space for missed puts got the first missed change, through another site, and then none while the disk stayed full.

**Cause.** After that change, the watch's position was above the local replica's. Such a poll waits for the replica to catch up, without the limit of one lease that other polls have. It used the client's whole timeout, and the next poll started at the same site.

**Fix.** The limit also applies while the disk is full. The poll then gets `UNAVAILABLE`, and the client asks another site.

**That was not enough,** as a second model showed. A client that has had a failure polls for only 2 s, which is one lease, so it never got past that site. And since [another fix](watch_too_old_while_other_site_is_busy.md),
a watch that should end with `POSITION_TOO_OLD` waited for that site's answer for good. So a replica that has recently refused entries for lack of space refuses such a poll at once.
A third model found the same stall for a watch at exactly the replica's position (`recovery_polls_stall_at_full_disk`), so the refusal now covers every poll that needs a current replica.

**Rejected.** Forwarding the watch. It would save the lease, but the route of a watch ignores disk space at every hop, and a witness could send it back.

**Cost.** At such a site a poll may lose one lease. A gRPC client there, or at a witness that forwards to it, gets `UNAVAILABLE` and must ask another site itself.

**Test.** `FullDiskScenarioTest.watchAtAFullDiskMovesToAnotherSite`.
