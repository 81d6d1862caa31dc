# The final check of 0.5.0

The release's product code is that of 1d900a43. It differs from 9077acc4 by the undoing of that commit and by one refusal of `erase-deleted`.

| Check | Commit | Result |
|---|---|---|
| The 95 scripts of the bugs of 0.2.0 | 5ef655bb and 9077acc4 | 93 hold. [K2](bugs/k2_shared_stopped_clock_stale_read.md) fails with the `trust_local_clocks` that `kopra cluster` sets, and holds without it. [K3](bugs/k3_snapshot_with_disk_proof_loses_commit.md) has no verdict, and is open |
| 22 variants of them, two of K2 without that setting | 9077acc4 | All hold |
| An independent model's history check and another's upgrade check | 9077acc4 and 1d900a43 | No violation |
| Ten history campaigns, one with a ten-minute partition on 47,344 groups | f5b91470 | No violation in 159,448 commits and 287,813 reads; fully replicated 49 s after the partition |
| `verify faults`, seeds 51 and 52 | 9077acc4 | No violation |

| Simulator seeds | Commit | Violations |
|---|---|---|
| 66,000 | f5b91470 | [One, in the product](bugs/join_waits_for_lagging_rows.md) |
| 50,000 | 4b7ba943 | 0 |
| Over 60,000 | 5ef655bb | [One, in the checker](bugs/checker_retains_unobserved_vote.md) |
| 55,000 | 9077acc4 | 0 |
| 55,000 | 1d900a43 | 0 |

Runs of a few hundred seeds had missed all that the large ones found. Testers of the last fixes found six regressions, one of which [lost data](bugs/empty_key_hides_stored_rows.md) and had passed CI's tests.

## Leads that nobody has followed up

- By reading, `erase-deleted` can succeed while the former voter of a moving shard holds rows that were deleted during the move. It also uses the shard map from before its erasure.
- A resync loads small tails with no wait for heap space.
- About 11% of polls during placement changes got a retryable `UNAVAILABLE`, which would end a gRPC `Watch` stream.
- `node recover` dropped an acknowledged replacement that the survivor had not adopted.
- Seen once each: `erase-deleted` waited ten minutes after a short partition; a late host delayed nodes that were not its peers; `cluster restart` could not delete a temporary directory.
