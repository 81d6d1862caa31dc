# forwarded_transaction_never_commits

**Found by** an independent model testing the clients.

**How it showed.** Beside a steady writer, a function of 2 s committed from the home site, and never from another.

**Cause.** A reservation ends by its call's deadline, and a forward had 3 s. The waiter spent the length of its last reservation in the queue, so the reservations settled near 1.5 s.

**Fix.** The forward of a commit that requests a turn also allows for twice the reservation that it asks for: once for the wait, and once for the turn. The client's deadline still limits it.

**Rejected.** Waiting for the client's deadline: every transaction requests a turn, so one lost frame would cost its whole timeout.

**Not covered.** A function of over 3 s (`slow_transaction_never_commits`). To commit it, the leader must stop the group's other writes for as long as it runs. We considered lifting the limit for
a client that has used a turn and missed it, which shows that it is alive. The waiting writes would then outlast their forwards and their clients' timeouts, so one slow function would fail many fast ones. We did not build it.

**Test.** `KnownCommitScenarioTest.functionOfTwoSecondsCommitsOnABusyGroupFromAnySite`.
