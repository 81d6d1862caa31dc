# scrubber_keeps_leaders_corrupt_rows

Open.

**How it shows.** A group has two full replicas, and a memory error changes a row at the leader. The scrubber rejects the intact replica, whose rows remain only as a saved copy.

**Cause.** No entry describes the resulting rows, so [nothing tells the two replicas apart](../recovery-limits.md#no-fix-is-possible-in-the-present-formats). A witness has no rows to break the tie.

**Attempt.** `GroupState` got the sum of a 64-bit hash of each row. `EvaluationJob` subtracted the rows that an entry overwrites or deletes, and added its puts.
Without a majority, the scrubber kept the replica whose rows had that sum. The prototype had no migration for existing groups.

In the simulator it kept the intact replica after an extra row, a changed value and an earlier value at the leader. It failed in two ways:

- **A write must read all that it replaces.** A range delete is no longer constant work.
- **The leader subtracts the corrupt row's hash.** After a put replaced the corrupt value, both replicas had the right rows, and neither matched the digest. A second error then rejected the intact replica again.
  A scrub that finds equal replicas would have to commit a corrected digest. That was not built.

| One group of 500,000 rows of 1,000 bytes, three processes on a shared machine, two runs | Without the digest | With it |
|---|---|---|
| Inserts | 28.3 and 20.3 s | 37.5 and 36.6 s |
| Blind overwrites | 25.9 and 16.4 s | 35.2 and 30.5 s |
| One range delete of all rows | 0.037 and 0.043 s | 9.1 and 11.9 s |

A cheap range delete would need digests of key ranges, or would have to invalidate the digest until the next scrub. Neither was built.

**Test.** `KnownRecoveryScenarioTest.scrubberKeepsTheIntactOneOfTwoReplicas` shows the bug.

The code of the digest is commit 764d4782, and its probes are cfd9e9eb.
