# slow_transaction_never_commits

**Symptom.** Beside a steady writer, a transaction function of over 3 s never commits. [Reservations](../slow-transactions.md) cover the shorter ones.

**No fix keeps both promises.** A function commits only if the group's position is unchanged since its first read. So it needs a period of its own length in which no other write commits.
After 3 s without a request, the leader cannot tell a client that still computes from one that has died, which may delay other writes for at most 3 s.
Heartbeats from the client would tell them apart, but the other writers would still wait for the whole function, and fail if it is longer than their timeout. Any bound on their wait leaves a longer function that never commits.
Checking only the rows that the function has read would not help if the writer changes one of them.

**Test.** `KnownCommitScenarioTest.functionOfFourSecondsCommitsOnABusyGroup`, expected to fail.
