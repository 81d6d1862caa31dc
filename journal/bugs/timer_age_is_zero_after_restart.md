# timer_age_is_zero_after_restart

**Found by** the model that fixed [timer_age_is_zero_without_majority](timer_age_is_zero_without_majority.md).

**How it showed.** A node that restarted without a majority exported a timer age of 0, although timers were overdue.

**Cause.** A starting node's status has no figures of its groups, and the gauges exported the defaults.

**Fix.** That gauge, and those of lagging groups, outboxes and dead letters, are absent until the node runs. `kopra_ready` is 0 meanwhile.

**Rejected.** Reading the stored index of timers. It is as old as the node's stop, so each ordinary restart after an outage would report timers that other sites have fired. NaN would spoil sums over the nodes.

**Test.** `NodeMetricsTest.omitsTheTimerAgeUntilTheNodeRuns`.
