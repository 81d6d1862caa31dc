# change_list_names_lower_accept

A stale current read, also in release 0.4.0. The faulty lines date from the first implementation of the change lists.

## How it showed

The simulator's `change list` check failed in 2 of the first 15,000 seeds of the final check: seed 4003223 on ac7bfb35, and 5000548 on 8bee88b1. A third followed, 5012138. Runs of a few hundred seeds had missed it.
A voter sent a reader a cursor beyond an accept that the reader lacked, and named only the position before it.

## Cause

In both traces the reader had just restarted, so the first guess was its resync. The clue was that the voter had sent its two votes for the group in reverse order, 26 and then 25.

A voter lists an accept when it votes, after the sync. The proposals of one batch share a sync action, which runs at the turn of the batch's first member. So a later accept of a group, in such a batch, is listed before an earlier one that has its own vote in the same WAL batch.
Both lists keep one change for each group, and took the one listed last. The reader then caught up to 25 only, and could serve lease reads without the commit at 26.

## Fix

The recent list and the stored lists keep the highest mark of a group.

**Rejected.** Voting in log order. It would split the vote of a batch, and the lists would still depend on an order that nothing checks.

## Other places

| Place | Result |
|---|---|
| `StoredLists.addChange`, for readers and backlogs | The same mistake; fixed |
| Recovery's rebuilt list | In WAL order, and it passes through the same two places |
| `Activity.acceptTicket` | May name the lower accept. It is dropped only if its own position is held |

**Cost.** One comparison for a group with several recent accepts. A list that an earlier release has stored is not repaired.

## Tests

`ChangeLogTest.listsTheHighestAcceptOfAGroupInEitherOrderOfVotes` and `storesTheHighestAcceptOfAGroupInEitherOrderOfVotes`.

An independent model then arranged the order on real processes, with a proxy that only delays frames and a follower that must load two evicted groups. The read was stale in 4 of 6 attempts, for up to 213 ms, before the fix and on 0.4.0, and in 0 of 18 with it.
It did not reach the stored lists' half on real processes.
