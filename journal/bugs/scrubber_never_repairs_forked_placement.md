# The scrubber never ended a fork whose sides had different full sites

**Found by** an independent model testing the fix of [diverged replicas](k9_diverged_replicas_never_repaired.md).

**How it showed.** After a snapshot of c was restored, a and b each created the same group, with the full sites a, c and b, c. Current reads at a and b returned different rows
at one position for as long as nobody wrote, while `status` listed c as repaired and named no problem.

**Causes.** The asker queried only the row sites of its own placement, so a and b were never compared. A rejected replica kept its placement, and copied the rows from its own side.
A finding counted as repaired once the rejection was sent, and the next comparison was up to seven days away.

## Fix

- Every live storage site is asked. A replica with rows at exactly the position answers with its checksum and state; one that lags, is ahead or has no rows refuses, and is never rejected.
- Replicas agree if checksum and placement are equal. The majority is kept, or else the asker, as before. Rows are discarded only for a different checksum.
- A rejection carries the kept state. A witness at the position takes it too, since the kept placement may need its rows. Two existing record kinds store it, so no format changes.
- The group is compared again at doubling intervals, and an asker that is a row site keeps an unrepaired finding until a comparison is complete and equal.
- A replica that is ahead of a query with other row sites asks by itself, since the shorter side's comparison cannot include it.

The danger is discarding the last copy. If the rejected side commits one more entry, the kept sites apply its placement and drop their rows as demoted.
So a replica whose log has grown follows a rejection only if a kept site is still a row site, and a side that consists of demoted sites is never kept.

| Option | Why not |
|---|---|
| Drop only the rows, and let the copy bring the state | The replica picks its source by its old placement, and a witness never learns that it needs rows |
| Break a tie only when all of the asker's row sites send checksums | With five sites, one may be a witness of the other side, and never has rows |

A wrong guess: with three sites, losing every rejection was expected to leave an unrepaired finding. The only finding was b as repaired, which fits an asker that rejects its own rows over no link. That test uses five sites.

**Other places.** `setPlacement` on one side is what the tests do. A promotion changes the same placement, but has no test of its own.

**Cost.** One query and one header read at each witness for each comparison. While a storage site is down, a finding stays a problem. A repair in progress takes two of the 16 stored findings.

**Not covered.** A shorter side that catches up by copying the rows is not named. An asker that has become a witness and finds no side to keep could hold an unrepaired finding after later writes, which was [fixed later](former_asker_keeps_finding.md).

**Tests.** `PlacementForkScenarioTest`: 14 forks on three and five sites, of which six failed before the fix; lost rejections; a write during the repair; and healthy groups with a changing placement and a lagging replica, which get no rejection.
The guards against discarding the last copy were not switched off in turn.
