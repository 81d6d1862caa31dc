# timer_age_is_zero_without_majority

**Found by** an independent model testing metrics.

**How it showed.** `kopra_oldest_due_timer_age_seconds` stayed 0 on a node without a majority.

**Cause.** The age covers the groups on the heap, and only a step with the time of a majority read the index.

**Fix.** Without that time, a step reads the due groups by the clock of the node, and fires none. A node that restarts without a majority stays `starting`, reads no index and still reports 0; its readiness shows that.

**Rejected.** Taking the age from the cursor: it is only a lower bound of the due times.

**Cost.** One read of the index for each page of due groups.

**Test.** `TimerScenarioTest.statusReportsADueTimerWithoutAMajority`.
