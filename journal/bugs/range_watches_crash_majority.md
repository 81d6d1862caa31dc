# range_watches_crash_majority

**Found by** an independent model testing watches.

**Symptom.** 3,000 watches with a range, and one commit of 50,000 small rows, ended a node with `OutOfMemoryError`. The client then took its watches to the other two full sites.

**Cause.** Each watch built its own `Change`, all in one step of the event loop: 150 million list elements.

**Fix.** `RangeSelector` shares the result between consecutive watches of an equal range, which is the common case, and returns the entry itself if the range covers it. Other selecting
from a change of over 1,024 mutations, or with a result of over 16, draws on a budget for each tick. A watch that finds it used up gets `OVERLOADED`, and its next poll reads the entry from the history.

Sharing alone is not enough, because distinct ranges can each cover most of an entry. Queueing the waiting watches inside the node was rejected: they would hold
decoded entries for as long as the queue lasts, with no bound. The history is already bounded. The first version charged much more, and starved ordinary watches
([watch_budget_starves_watches](watch_budget_starves_watches.md)).

**Other places.** Ranges that match nothing are charged for their comparisons, and a read of the history uses the same selector and budget. Range deletes are in
[clipped_range_deletes_exhaust_heap](clipped_range_deletes_exhaust_heap.md).

**Cost.** With many distinct ranges, a large entry reaches about 11 million mutations' worth of watches a second. One that the history has dropped by then ends its watch with `POSITION_TOO_OLD`.

**Tests.** `WatchRegistryTest.watchesOfEqualRangesShareOneSelection` and `boundsTheMutationsThatItSelectsInATickAndServesEveryWatchLater`.
