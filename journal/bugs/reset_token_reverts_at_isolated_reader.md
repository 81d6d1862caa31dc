# A current read returned the previous reset token

**Effect.** After `node declare-rollback`, a current read at the home returned the new reset token. A later one at an isolated reader returned the old token, until
that reader's leases ended. The rows were right.

**How it was found.** A second reading of the tests that "Remove position jumps" deleted. One checked this schedule for positions. It failed when it compared reset tokens instead.

**Cause.** A shard's token is in the shard map, so no log entry orders it, and no commit waits for the readers. The wait that did this for jumps was removed with them.

| Option | Verdict |
|---|---|
| Rely on the command, which waits 3 s for a silent node | Covers only reads after the command, with the default lease |
| An entry in each group | That is the jump entry again |
| A voter grants no lease and serves no changed shard until each holder has the map, or its grant has ended | Chosen, in `LeaseGrantor`. It applies only when a token changes, so a power loss costs nothing |

**Cost.** If a voter is unreachable, the reset stalls its shards for up to one lease duration.

**Not covered.** A snapshot read needs no majority, so it can return the new token up to one lease duration before an isolated reader's current reads stop.

**Test.** `HistoryIdScenarioTest.resetTokenOfCurrentReadsDoesNotRevertWhileAReaderLacksTheShardReset`. It was not run on real processes.
