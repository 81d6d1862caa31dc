# witness_watches_overflow_peer_queue

**Found by** an independent model testing watches.

**Symptom.** 3,000 watches at a witness site got one change of 200 KB up to 33 s late, and the full site dropped 1,481 frames on the lane that carries replication.

**Cause.** The full site sent each forwarded watch its own copy, 600 MB in one iteration, into a queue of 16 MiB.

**Fix.** Responses of one iteration that refer to the same changes go to a member as one message with all their forward ids. A large response to a read or watch that finds half of
the link's queue taken is replaced by `UNAVAILABLE`, so the caller tries another site at once instead of after a timeout, and replication keeps the other half.

The first version answered `OVERLOADED`. Three scenario tests with slow links then failed: a client backs off and asks the same node again, whose link stayed full of
responses that had timed out. Refusing only at a full queue fixed two of them, and was dropped for the other code.

The report suggests sharing one forwarded request. A watch that joined an earlier request would not have been confirmed after its own start, which
[k6_watch_returns_deleted_rows](k6_watch_returns_deleted_rows.md) needs.

**Cost.** None.

**Test.** `WatchScenarioTest.watchesAtAWitnessShareOneCopyOfAChange`.
