# resolve_commit_refuses_writeless_transaction

**Found by** an independent model reading the journal and the client.

**How it showed.** A transaction function that wrote nothing returned `Committed` with a new id. `resolveCommit` of that id cancelled it, and reported `Refused`.

**Cause.** Such a function sends no commit, so no group knows the id.

**Fix.** The id has 56 fixed bits after its creation time. `resolveCommit` recognizes them in any process, and returns `Committed` at position 0. That position is a true lower bound, and no commit on it succeeds in a group that has rows.

**Rejected.**
- Sending a commit. Each read-only run would cost a Paxos round, and with a base position it could be refused on a busy group.
- Encoding the position and the history id in the id, which would return exactly the first outcome. They take 127 bits, so half of all ids that an application builds from random bytes would pass for committed. That loses data.

**Not covered.** The position differs from the first outcome's.

**`writeless_id_is_refused_over_grpc`.** At first only the Java client knew those bits. The leader now gives a resolution of such an id the same answer, and records nothing. A leader of 0.6.0 still refuses it.
The test is `EvaluatorTest.resolvesTheIdOfATransactionWithoutARequestAsCommitted`.

**Cost.** None. These ids have 24 bits of sequence for each millisecond, instead of 80.

**Test.** `RoutingTest.transactionWithoutWritesIsResolvedAsCommitted`.
