# snapshot_read_behind_refusal

**Found by** an independent model testing the Java client.

**Symptom.** A booking was refused at position 2 by another site. The same client's snapshot read then showed position 1 and no booking.

**Cause.** `Dispatcher.finishOperation` remembered a position only from a response without an error.

**Fix.** It remembers the position of every final response, except the one that an idle watch repeats. The report names three codes. No list is
needed: a node answers a refusal only once its position is committed (the simulator's `commit without majority` and `false refusal` checks), and
every other error has position 0.

**Cost.** A snapshot read after a refusal can wait for its replica, as it does after a commit.

**Test.** `RoutingTest.snapshotReadRequiresThePositionOfARefusal`.
