# pinned_tails_slow_resync

Open. It affects only availability.

**Found by** the model that completed the fix of [small_tails_slow_resync](small_tails_slow_resync.md), in the simulator. It was not shown on real processes.

**Symptom.** After a power loss of all five sites during 400 writes of 17 KB, with four shards and a tail budget of 1 MiB, a node stays in `STARTING` for 33 lease durations.

**Cause.** A resync's pages are limited by their number of groups, and pin their replicas until they finish. If the large tails of the open pages exceed the budget, none can be evicted, and `TailLoader` starts one load per settle interval.

**Attempt.** Running `OverdueCheck` during the resync frees only the tails of finished pages: this case went from 34.0 to 33.5 lease durations.
Loading without a wait while all large tails are pinned was rejected, because the pages could then exhaust the heap at once. A fix needs pages that are limited by their bytes.

**Test.** `TailResyncScenarioTest.resyncDoesNotWaitForTheLargeTailsThatItsPagesPin`, with `@KnownBug`.
