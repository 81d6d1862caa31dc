# Proposal batches

## Problem

At 8ee1b01, a commit cost about 75 us on the event loops of its three replicas, and 30 us on a worker: 38% of all CPU time in `mail` at 180,000 a second. It had 10 messages,
9 WAL records and about 29 visits to a replica. Each visit followed a wait, so it found its objects out of the processor's cache. A follower's `Committed` took 3 us, and I count
about 15 dependent misses in it. [data-path.md](data-path.md) had shown that the encoding was not the cost.

## Options

| Option | Verdict |
|---|---|
| Cumulative sequence numbers on each link | Frames may be lost, reordered or relayed, and one group that must be loaded from the store would hold up the acknowledgement of all later ones. Not built |
| A handle of the receiver's replica in each message | Saves the look-up, and none of the visits or of the per-group objects. Not built |
| A follower logs `Committed` blindly, and applies it at `Settled` | One visit fewer, but its watches and snapshot reads lag by a round trip, and `Applied` would no longer be checked against the replica. Not built |
| No WAL record for a trim | After a crash every group in the redo window would retain its entries and query the others. Not built, so a commit still has 9 records |
| **One notice with a bit mask for the proposals of an iteration** | Built |

A notice is defined as the messages that it stands for (`BatchNotice.expandNotice`), so no rule of the protocol changed, and the simulator's checkers and faults see the same messages as before.

- Its facts need no state of the group. If a majority and the readers have accepted a proposal, its position is committed, whatever happened to earlier ones. So the leader has no `Replication`,
  tally, timer or overdue check for each group, and overlapping writes to one group stay in batches.
- The commit rule is still `VoteTally`'s. It runs once for each set of proposals that have the same votes, which is nearly always the whole batch.
- Votes carry the grant reports, so batches also commit while a site is dark.
- A proposal that needs anything else takes its votes to the old per-group path. A follower's batch is soft state, and its loss is a lost message.

## What each part gains

Five four-core machines, `mail` at 70,000 a second on 100,000 groups, profiled for 15 s about 45 s after the load. Each pair ran in the order old, new, new, old. Figures are us for each commit over all nodes.
The runs were ended before their verification. The compiler was still busy, and a batch had about three proposals.

| Step | Commit work on the loops | Queues, loop and worker | Evaluation | All but the compiler |
|---|---|---|---|---|
| Before 1f9b474 | 89.8, 88.3 | 12.6, 11.5 | 44.8, 42.9 | 436, 435 |
| Batches, prefetching for a batch, shared payloads (1f9b474) | 65.4, 66.3 | 9.8, 10.1 | 38.9, 39.3 | 403, 398 |
| Before 4cf5be5 | 68.8, 63.9 | 11.6, 10.4 | 41.3, 38.4 | 407, 386 |
| The five changes below (0b4b804) | 69.4, 65.2 | 6.9, 7.3 | 37.3, 37.1 | 400, 397 |

The first step did not touch the evaluation, so its 10% there is either noise or less eviction of its code.

| Change | Its part of the profile, before | After | |
|---|---|---|---|
| A new outbox is delivered from its entry, with no worker job | 11.6, 10.4 | 6.9, 7.3 | Kept. 1.2 us moved to the loop |
| Only a group that has had an outbox is looked up among the senders | 4.3, 4.1 | 3.3, 2.7 | Kept |
| Effects are encoded and searched without message objects; mail actions copy the changes that they do not read | 41.5, 38.6 | 37.4, 37.2 | Kept. 2.4 KB less allocation |
| A frame's groups are prefetched | 14.2, 11.8 | 13.3, 12.7 | Nothing at three accepts a frame. Kept for larger frames, unmeasured |
| Followers' commits and all trims are collected for 5 to 10 ms (4cf5be5) | 11.7, 11.8 | 12.8, 12.4 | **Removed** by 4770fe6 |

**My wrong guess** was the last row. I expected it to halve that work, by loading its code once and overlapping 32 groups' misses. Write-back fell by 0.7 us, and the queue cost as much.

Encoding an accept once for the leader's WAL, its frames and the followers' WALs (71ed8d0) was not timed by itself on real nodes.

`kopra bench-protocol`, one run each. A follower's bytes include one copy of the payload, by the benchmark's decoding of the frame.

| | 8ee1b01 | Batches | 71ed8d0 |
|---|---|---|---|
| Messages | 10 | 2.8 | 2.9 |
| Leader's bytes, put of 1 KiB | 10,920 | 7,049 | 6,642 |
| Leader's bytes, `mail.deliver` | 17,332 | 13,425 | 10,871 |
| Follower's bytes | 5,727 | 2,870 | 2,951 |

The aims were half of the CPU time on the loops and on the workers, 3 KB at the leader and 300 B at a follower. All four are missed. What remains is flat: at 24,000 a second on each machine, no step
of a commit has over 2% of a node. The largest are the procedure's reads, waking the worker and the WAL's thread, decoding and encoding the header, and the copy into the watch history.

Procedures stay on workers. With every job on the loop, a node used 4% less CPU time, its loop 8 to 15 points more, and writes in budget fell from 91 to 70%.

## Faulty variants

| Variant | Seeds that caught it |
|---|---|
| A settlement is always stable | 80 of 100 |
| A batch commits without its readers | 43 of 100 |
| A late accept joins the vote of an earlier WAL batch | 4 of 100 |
| An applied report counts for the whole batch | 1 of 100 |
| A vote counts for the whole batch | 0 of 100; then 5 of 200 |
| A follower commits without comparing ballots; a leader commits without still leading; the epoch is not compared | 0 of 100 each |

The simulator's batches at first had one proposal nearly always, even with jobs that finish in bursts. Simultaneous writes to all groups made it catch the fifth variant. The first two of the last row commit an
entry that a majority has chosen, so they may be harmless. The third has no test.

## A stalled store

`mail-write` at 40,000 a second on four-core machines collapsed in one run. Site c wrote 160 MB/s, its checkpoints fell behind, and its store stopped applying. The limit on the backlog counted only payloads, so
132,000 replicas waited on the heap, and young collections took 500 ms every 3.5 s. Each such replica now counts as 4 KiB.

Counting each entry instead slowed the repair of one long log, which a scripted test caught. A build that counted 2 KiB for each store write held 40,000 a second, and about 53,000 of 56,000 offered, with pauses at c of at most
89 ms. But its machines had less stolen time, and I did not see its store stall, so that run does not show the effect of the limit.

## Final measurements

[docs/performance.md](../docs/performance.md) has the figures. The comparison with d36893c ran at 2865274, and the rest at 80076be.

| Run | What happened | What limits it |
|---|---|---|
| `mail`, 220,000 a second, 1 million groups, 300 s | Out of budget from its first 10 s on. The vCPUs waited 4,837 s for the host in 491 s | Probably the host, since 300,000 a second on 300,000 groups held minutes later with a ninth of that wait. The larger data is not ruled out, and the run was not repeated |
| `mail-write`, 30,000 a second, 300 s | 99.4% or more for 120 s, then as low as 0%, and 100% in the last 30 s. It ended with 48 GB of files | Not profiled. On four-core machines, checkpoints cost from half as much as the loops to as much, and a node wrote 3.4 times the payload. The host's wait was 858 s |
| `mail`, 300,000 a second, 12 s | 26,755 per core-second, against 15,000 to 18,000 at 110,000 to 120,000 | The cost of a transaction falls with the size of an iteration, so 30,000 needs a rate at which site c's loop is saturated |
| 2,000 clients | The servers used 17% more CPU time, and a read took 35 ms | Probably the generator, at 15 cores and 2,000 threads |
| Isolation | `scans` 89.65%, `attachments` 98.34%, `blocking-calls` 98.90% | Unknown. Before this work, three quiet runs kept 99.86% or more beside each. It may be the host's wait of 338 s in 159 s, or a regression |

A cluster of 100 processes was not run.
