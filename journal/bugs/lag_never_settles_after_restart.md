# lag_never_settles_after_restart

**Found by** an independent model testing the console.

**How it showed.** After a restart of a busy group's leader, about half of the statuses counted a lagging replica, for as long as the load lasted. `is_fully_replicated` flickered with it.

**Cause.** The failover put the group's tail into the work index. A key is removed when a visit finds no tail, and a busy group always has one. So each pass counted the entries that were in flight as overdue.

**Fix.** A tail counts at its first visit, and then only if the commit position has not reached the last position of the previous pass.

**Rejected.** Removing the key after each repair, which would add write-backs to the path of repairs for the sake of a figure.

**Cost.** The last positions of up to 4,096 groups for two passes. A busy group that gets stuck counts one pass later.

**Test.** `LagReportScenarioTest.busyGroupStopsLaggingOnceItsOverdueTailIsResolved`.
