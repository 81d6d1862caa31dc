# old_node_makes_client_refuse_committed_timer

**Found by** an independent model testing upgrades.

**How it showed.** The repeat of a committed timer change reached a node of 0.5.0, and the Java client reported it as `Refused`.

**Cause.** `BatchStream` sends no timer change to such a node, and passed a local `INVALID_REQUEST` to `RetryState` as if a group had answered. That cleared the undecided state.

**Fix.** The copy ends as unsent, like one whose connection failed. The client tries the other nodes, and an undecided commit stays undecided.

**Other places.** Three more local errors reach `RetryState`. A denied hello and the client's in-flight limit leave an undecided commit `Unknown`. A request that fails `RequestValidator` fails it in every copy and at every node, so that write was never applied.

**Cost.** If every node has 0.5.0, the call now fails at its timeout instead of at once, with `UNAVAILABLE` and the same text.

**Test.** `RoutingTest.resendOfATimerChangePassesANodeThatWouldIgnoreIt`.
