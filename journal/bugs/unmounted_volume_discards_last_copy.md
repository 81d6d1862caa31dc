# One start without the data volume discarded a shard's last full copy

**Found by** an independent model testing lost disks.

**How it showed.** Three sites of two nodes. a2 was down with a lost disk, and c2 started once before its volume was mounted. c2 was admitted under a new member id, set its
intact data aside at the next start, and half of the shards had no majority for good. `node recover` then lost every row in them.

**Cause.** Admission required a majority of other sources in the map, running or not. Committing the admission proves only that the system shard has a running majority,
which says nothing about other shards once a site has two nodes.

**Fix.** `MapPlanner.canRebuildWithout` counts only sources that answer the controller's probes, in every shard that the old member holds. The copy needs that majority
anyway. It counts sources and not voters, as the report suggested, because a shard that is moving in another site can be copied from its former voter. That also covers the report's
two cases with five sites.

Two more changes were needed in `MemberMonitor`:
- A settled cluster is probed every 15 lease durations, and a report counts for one. So a new request discards all reports and probes at once. A report from just before
  the request could be of a member that the same fault has stopped.
- A request was remembered until the member answered a probe. With the new wait, the request of a process that had long been restarted on its volume would have been granted when the
  other voter returned. It now expires after one lease duration, unless it is repeated.

**Other places.** The rule does not depend on how long the other voter has been down, so it covers the whole replacement delay. `moveShards` and the operator's commands already check for a running majority, and a moved shard's former voter keeps its data until the copy ends.

**Cost.** An admission takes one more round trip. A node that starts without its volume while all its peers run is still rebuilt.

**Test.** `AdmissionScenarioTest`; all three cases fail without the fix.
