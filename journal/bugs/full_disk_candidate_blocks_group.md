# full_disk_candidate_blocks_group

**Found by** an independent model testing the fix of [row_deletes_wait_behind_missed_puts](row_deletes_wait_behind_missed_puts.md), which caused it. No release had it.

**How it showed.** Both row sites had full disks. Site a had no spare space and had missed one put. After a restart of b, every current read, delete and placement change timed out, although b was current.

**Cause.** While b was down, a started an election and took the highest ballot. It could not store the missed put, so the election never ended. With no writable row site, `LeaderChoice` keeps the ballot's site,
so b forwarded everything to a. The same happened without a ballot, when the leader failed and a was the nearest row site.

**Fix.** Only the full node knows that it cannot catch up.

- `Learner` records that it has refused a reply that an election, a read or a vote needed. The record ends after two lease durations, or when the replica advances or the disk has space.
- Meanwhile the node does not choose itself, and routes its waiting reads again.
- It sends `Fetch.requests_election` to the next site, at most once in each retry interval. The first row site without such a record leads, and its ballot then attracts the requests. Each hop adds a declined site, so the chain ends.
- A missing procedure or shed load is no longer a reason to prefer a site with a full disk. Either would have overridden the new ballot. This part was found by reading, and has no test of its own.

| Rejected, by reasoning | Reason |
|---|---|
| Let a candidate take missed puts regardless of space | That was [full_disk_fetches_puts_into_reserve](full_disk_fetches_puts_into_reserve.md) |
| A current site ignores the unaccepted ballot of a full one | It deposes healthy candidates, and a read that waits at the lagging site creates no ballot |
| Forward the call back to a site that has declined it | Two lagging sites would forward it in a loop |
| The receiver of the request applies the usual choice | It may choose a second lagging site, and has then declined |

**Cost.** One field in the peer protocol, and one election. A request that another site has already forwarded to the lagging one can get `UNAVAILABLE`, which clients retry. The choice of a leader does not affect safety.

**Tests.** `FullDiskScenarioTest.candidateWithoutSpaceForMissedPutsBlocksNoRequest`, with one and two lagging sites, and `homeWithoutSpaceForMissedPutsBlocksNoFailover`. All six cases failed before the fix.
The finder's script passes on real processes.
