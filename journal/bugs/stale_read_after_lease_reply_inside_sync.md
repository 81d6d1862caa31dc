# stale_read_after_lease_reply_inside_sync

## How it showed

An independent model testing leases found it by reading, and arranged it with a proxy on three real sites. A reader returned the old value for up to
378 ms after the commit was acknowledged, in 13 of 23 attempts. No clock was wrong.

## Cause

A reader's cursor is the sequence of one of the grantor's WAL batches, and the grantor lists only accepts above it. But a batch lists its accepts in several
sync actions, and a lease request with new terms is answered by a sync action too. In the order [vote, reply, vote], the reply reported the batch as
its cursor. The second accept then had a sequence that the cursor had passed, so no grant named it until it moved to the stored list a second later. The
leader waits only for the grants before a vote, and relies on later ones to carry the position.

## Fix

`ChangeLog.getListedSequence` is the last batch whose sync actions have all run: one that is written, or the one before the last synced. No sequence
that `ChangeLog` hands out is above it: the reader's cursor, the settled sequence, and the first batch that recovery needs. Listing an accept at or
below it is an invariant violation.

| Option | Verdict |
|---|---|
| Answer the deferred request from a timer | Fixes this schedule. The next caller inside a sync action would bring the bug back |
| The accept's ticket as the cursor | Tickets restart with the process, and a reader keeps its cursor across the grantor's restarts |
| Always one batch less | An idle node would list its last accepts in every reply until they settle |
| **Bound each sequence by the last complete batch** | Chosen |

**Cost:** a reply between a batch's sync and its store write leaves that batch above the cursor, so the next reply may list its accepts again.

## Other places

| Place | Result |
|---|---|
| `ChangeLog.addCopiedGroup`, which lists in a lingering batch | Real, and needs no closed connection. The same bound covers it |
| `getNeededSequence` | A forced shard map is adopted inside a sync action, which can submit a full batch. That could have released the WAL of accepts that were about to be listed. Covered |
| `findSettleableSequence`, `isSettledThrough` | Only timers call them. They use the bound anyway |
| `ShardTerms.durableTable`, `PeerRecords.durableRecords` | Sound: each is set by a sync action that is registered after those of the accepts that it fences |
| The stored lists' cursors | Sound: they advance after the write of the lists |

## Why the simulator had missed it

The stale read needs the order above, a reader that misses the accept, a commit that waits out the lease, and a cut within the next second. The new
check `change list` fails as soon as a cursor passes an accept that the reader lacks and has not been told of. The counts are with the fix reverted.

| Check and fault | Seeds that fail |
|---|---|
| Check at the first grant after the vote; no new fault | 0 of 600. By then the reader has the accept |
| Check at the reply itself; pause some nodes when a takeover's request brings new terms | 0 of 1,000 |
| The same, and the requester hears nothing meanwhile | 0 of 1,000. Probably because a node that starts a term has just returned, and is seldom still a reader |
| `TERMS_BETWEEN_ACCEPTS`: any lease request may bring a new term of its sender, during a short pause | 6 of 400, first seed 15 |

The first scripted test also passed on the old code. Its pause lasted 0.7 s, so the reader asked as a substitute, with cursor 0.

## Tests

`ChangeLogTest` and `LeaseScenarioTest.leaseReplyBetweenTwoVotesOfOneBatchSkipsNeither` fail without the fix. On real processes, the proxy's schedule
gave no stale read in 6 attempts.
