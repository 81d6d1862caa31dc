# latest_disk_is_set_aside_when_put_back

**Found by** an independent model testing forced starts and recoveries.

**How it showed.** A node was started on an old copy, and `status` said to put its latest data back. The node then set that data aside, and the groups ended empty.

**Cause.** The peers had recorded the incarnation that began on the old copy, although it had cast no vote. The latest disk did not hold it.

**Fix.** Frames say whether their sender is still in its resync. A peer keeps its previous record until the first frame without that flag, and requires only that record of a disk.
Several runs can then confirm one record, so a change of the run always needs a challenge. Otherwise a delayed confirmation could bring back a run that the peer has fenced.

**Rejected.** Admitting the run only in memory. Leases rely on a durable fence of the earlier incarnations.

**Not covered.** Once the node has run on the old copy, forced or not, the latest disk is a rollback.

**Cost.** A field in `Frame` and one in `PeerRecord`, from cluster version 3. One more saved node record at each peer for each resync.

**Test.** `UncommittedForcedStartScenarioTest.diskIsAcceptedAfterARunThatHasNotFinishedItsResync`.
