# Counting dead letters

## Problem

110,000 dead letters appeared in no metric, log or status, and listing them needed the group's id. The count is in each group's state, but
an idle group is only on disk.

## Options

These were compared by reasoning.

| Option | Result |
|---|---|
| A counter of new dead letters | Restarts at 0, and does not fall when they are resolved, so an alert ends while they remain |
| A kind in the work index | Background repair would load those groups without end, and existing data has no such keys |
| A map from group to count at the group's home, filled by one scan of the headers at start (chosen) | No stored format changes, and old dead letters count. It is bounded at one group for each 16 KiB of heap, and scans again once it has halved |

Only the home counts, because witnesses have old states and the number of full replicas varies. So the dead letters of a site that is down
are missing from the sum, and `kopra status` says so. The cluster's list does not use the map: it filters the headers of every voter, and confirms
each group by a current read. With 10,000 dead letters in 2,000 groups on a busy machine, that took 3.4 s.
