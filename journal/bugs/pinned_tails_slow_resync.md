# pinned_tails_slow_resync

Fixed. It affected only availability.

**Found by** the model that completed the fix of [small_tails_slow_resync](small_tails_slow_resync.md), in the simulator. It was not shown on real processes.

**Symptom.** After a power loss of all five sites during 400 writes of 17 KB, with four shards and a tail budget of 1 MiB, a node stays in `STARTING` for 33 lease durations.

**Cause.** A resync's pages are limited by their number of groups, and pin their replicas until they finish. If the large tails of the open pages exceed the budget, none can be evicted, and `TailLoader` starts one load per settle interval.

**Attempt.** Running `OverdueCheck` during the resync frees only the tails of finished pages: this case went from 34.0 to 33.5 lease durations.
Loading without a wait while all large tails are pinned was rejected, because the pages could then exhaust the heap at once. A fix needs pages that are limited by their bytes.

**Fix.** A header does not show the size of its tail, so a resync's page loads its groups in key order and in slices. A slice has four groups with a listed tail, and doubles while no tail is large.
The page ends once its large tails have a third of the limit on other leaders' tails, divided among the open pages, and the next page lists the rest again. The nodes of the case above now run within 5 lease durations.
A page without tails is one slice, as before. Joins and learners are unchanged.

**Test.** `TailResyncScenarioTest.resyncDoesNotWaitForTheLargeTailsThatItsPagesPin`.
