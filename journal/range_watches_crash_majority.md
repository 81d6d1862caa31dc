# range_watches_crash_majority

**Found by** an independent model testing watches.

**Symptom.** 3,000 watches with a range, and one commit of 50,000 small rows, ended a node with `OutOfMemoryError`. The client then took its watches to the other two full sites.

**Cause.** Each watch built its own `Change`, all in one step of the event loop: 150 million list elements.

**Fix.** `RangeSelector` shares the result between consecutive watches of an equal range, which is the common case. All other selecting, and the decoding of history
for watches that are behind, draws on a budget for each tick. A watch that finds it used up gets `OVERLOADED`, and its next poll reads the entry from the history. A change of up to 16
mutations is not charged, so a hot group with many watchers behaves as before.

Sharing alone is not enough, because distinct ranges can each cover most of an entry. Queueing the waiting watches inside the node was rejected: they would hold
decoded entries for as long as the queue lasts, with no bound. The history is already bounded. The decoding is charged after the selection. In the other order, an entry whose
decoding uses up the budget could never be selected.

**Cost.** With many distinct ranges, a large entry reaches about 2.8 million mutations' worth of watches a second. One that the history has dropped by then ends its watch with `POSITION_TOO_OLD`.

**Tests.** `WatchRegistryTest.watchesOfEqualRangesShareOneSelection` and `boundsTheMutationsThatItSelectsInATickAndServesEveryWatchLater`.
