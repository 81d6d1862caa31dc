# demoted_replica_forwards_to_full_disks

**Found by** an independent model that filled disks and changed placements at random.

**Symptom.** A group's full sites changed from b, c to a, b, while a and b had no disk space and b had missed a put. c had the only current rows and free space, yet current reads and deletes failed at b and c for as long as the disks were full.

**Cause.** `LeaderChoice` prefers the row sites, and lets a site that is being demoted lead only if a row site is down. So c forwarded to sites that could not get the rows, and no site was left.

**Fix.** That site also leads if no row site has disk space. The report suggested "if any row site has a full disk", which is wider than needed: one with space can copy the rows, and then lead.

**Cost.** None.

**Test.** `FullDiskScenarioTest.demotedReplicaServesWhileNoRowSiteHasSpaceForTheRows`.
