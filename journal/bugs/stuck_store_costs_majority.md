# stuck_store_costs_majority

A regression of [stuck_store_keeps_leading](stuck_store_keeps_leading.md).

**Found by** an independent model testing that fix, in 3 of 3 runs.

**Symptom.** One checkpoint sync took 30 s while another of three sites was down. Reads and writes got `NO_MAJORITY` for 18 to 20 s, although the node's WAL worked.

**Cause.** One bit in the heartbeat said both "should not lead" and "does not count towards a majority".

**Fix.** A node that is unhealthy only because of its storage also reports what it can still do (`StorageStall`). It stays suspected, so takeovers are unchanged.

| State | Leads, or serves other sites' reads | Counts for writes | Counts for current reads |
|---|---|---|---|
| Healthy | Yes | Yes | Yes |
| The store is stuck | Only if no full site is healthy | Yes | Yes |
| The WAL is stalled, or the stuck store's backlog is full | Only if no full site votes | No | [Yes](deletes_without_space_fail_reads.md) |

Four other places took "suspected" for "absent":

| Place | Effect without its change |
|---|---|
| `VoterSet.hasWritableMajority` | `DISK_FULL` instead of `NO_MAJORITY` |
| `Replicator.requestMissingVotes` | A lost `Accept` to the needed voter was never repeated |
| `LeaderChoice` | With all full sites stuck, a witness found no leader, and each full site elected itself. Now all keep the site of the highest ballot |
| `Forwarder.expireForwards` | A call to that leader was abandoned at the next tick |

Unchanged: membership probes, snapshot sources, scrubs and the choice of readers still avoid a stalled node. No client's request needs them to use it.

**Rejected.** Letting a stuck node report itself healthy while the others lack a majority. Two stuck nodes of three would alternate between both states, one bit cannot
serve shards with different voters, and the node would keep its groups.

**Cost.** One heartbeat field. A stuck node votes only until its backlog reaches a tenth of its heap; writes that need it are refused from then on.

**Tests.** In `DiskScenarioTest`: `nodeWithAStuckStoreCountsTowardsAMajority`, `repeatsALostAcceptToANeededNodeWithAStuckStore`, `oneFullSiteKeepsLeadingIfAllHaveAStuckStore`.
