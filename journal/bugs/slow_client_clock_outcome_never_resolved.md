# slow_client_clock_outcome_never_resolved

**Found by** an independent model testing an application's clock.

**Symptom.** With the application's clock 15 minutes behind, a failover left a write `Unknown` for good.

**Cause.** Every first copy had an id below the group's floor. The client replaces such an id when it is refused, but must not once a response is lost, and it forgot the group's time after each request.

**Fix.** `IdClock` keeps the time that a group has suggested for a day, and dates later ids from it. Taking a node's time from the hello would also cover the first write, but one node whose clock is ahead
would then supply both of the clocks that keep the floor from rising early.

**Remains.** A response that is lost before the client has had its first such refusal still leaves that write unknown. It never runs twice.

**Cost.** None. Such a client saves a round trip on each later write.

**Test.** `RoutingTest.datesLaterIdsByTheTimeThatAGroupHasSuggested`.
