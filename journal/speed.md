# Throughput per core

Unless a line says otherwise: `mail-write`, five nodes, the proxy and the generator alone on one 32-vCPU AMD EPYC virtual
machine, 20 to 25 s after a warm-up of 15 to 22 s. Runs that short include about 4% of JIT compilation.

## The baseline, and what was wrong with it

At 40,000 commits a second on 500,000 groups the baseline gave 2,162, 2,160 and 2,790 commits per core-second, with 0 to 5%
in budget: it was past saturation. G1's threads took 10 to 24% of the samples, and 32% in a run on a loaded machine.

I had sized the replica cache to hold every group, expecting a hash look-up to be the cheapest way to a header. Each commit
then stored about five young objects into an old replica at each of five voters, so card refinement and concurrent marking
never stopped. The 15 ms pause goal made it worse. What survives a young collection here is the work in flight, which does
not depend on the interval; G1 missed the goal, shrank the young generation, and copied the same bytes more often.

## Changes

| Change | Result | By itself? |
|---|---|---|
| Idle headers in an off-heap table, replicas evicted about 0.4 s after their last use, accepts and checks dropped as soon as they settle; a fixed young generation and huge pages; the write window | 3,112, 3,225 and 3,554, alternating with the baseline runs above; 48 to 86% in budget; collection fell to 1.2% of the samples | No: three commits timed together. The profile attributes nearly all of it to collection |
| Witnesses left out while the full sites are prompt | 3,459 at 30,000 a second on 300,000 groups (one run, busy host) | Not comparable with the row above. See "All five voters or the nearest majority" |
| Event loop paced at 1 ms, not 2 | 3,493 against 3,459; 98.7% in budget against 84.9% (one run each) | Yes |
| `bytes_per_sync`; headers merged at 10 sorted runs, not 4 | Not timed alone | No |

## G1 or ZGC

28,000 a second on 200,000 groups, alternating.

| Collector | Commits per core-second | In budget | p99.9 ms |
|---|---|---|---|
| G1, fixed young generation, huge pages | 3,583, 3,740, 3,819 | 99.06, 99.03, 99.02% | 92.7, 94.2, 94.2 |
| ZGC | 3,453, 3,652, 3,698 | 99.57, 99.65, 99.81% | 89.6, 88.1, 87.0 |

G1 paused for about 16 ms every 2.5 s. A commit needs three nodes and has 25 ms of slack, so those pauses alone use up the 1%.
I expected ZGC to cost 10%, for its barriers and uncompressed pointers; it costs 3%. I made ZGC the default everywhere,
then took that back when a first comparison on two-core virtual machines favoured G1; a later one was a tie (scale.md). ZGC became the default from
four processors up.

That was wrong too. The comparison was made at a rate that left the event loop idle half of the time. ZGC's heap is shared
memory, which gets no huge pages under Linux's default settings, and its event loop costs 25% more. At higher rates that
thread is the limit (commit 56c7147, 25 s after a warm-up of 30 s, in rotation):

| Collector | `mail-write` at 40,000 a second: per core-second, in budget | `mail` at 130,000 a second |
|---|---|---|
| ZGC | 4,050, 63.7%; 4,133, 50.4% | 11,744, 95.6% |
| Shenandoah, huge pages | 4,219, 90.9%; 4,632, 96.2% | 11,937, 98.2% |
| **G1, huge pages, fixed young generation** | 4,588, 97.1%; 4,683, 91.6% | 12,093, 99.15% |

G1 is the default everywhere. The parallel collector's loop was 7% cheaper than G1's, but its full collections stop
the process for as long as the heap is large, and a lease lasts 2 s.

## All five voters or the nearest majority

The default full sites are the home's nearest majority. A witness's copy of an entry is then never needed: it arrives after
the commit, and is deleted 200 ms later. So the leader sends an entry to the full sites alone, and to the witnesses only if a
full site is suspected, full or late, if a witness is nearer than a full site, if the entry changes the placement, or in a new
ballot. A hedge includes them after the longest round trip plus 50 ms, and marks the slow site late for a second, so that a
failure costs that delay only to the entries in flight. A witness that was left out skips to the stable position in the same
`Accept`, with no extra round trip.

It removes two fifths of the entry bytes, WAL records and header writes. It costs: a pause at a full replica is no longer
hidden by the fourth-nearest site (which was inside the budget only for homes c and e); a witness's position stays behind for
good; and a watch at a witness site is forwarded.

By itself, at ede361e against a variant that never skips (not on main), alternating for 8 s each, `mail-write` at 27,000 a second:

| Entries go to | Commits per core-second | In budget | KB of frames, of WAL for each commit |
|---|---|---|---|
| The nearest majority | 4,145, 4,838, 4,622 | 98.1 to 99.0% | 2.8, 4.0 |
| All five voters | 3,321, 3,553, 3,896 | 97.4 to 99.0% | 5.7, 6.8 |

My first idea was to report the skipped witnesses as holding the entry. That would also have covered earlier accepts in the
change list, including one that removed such a site as a reader and that it had missed: a stale read. Each accept carries
its own list of skipped sites instead.

## The second pass: twins

Alternating runs on a shared machine differed by 15%, which hides any single change. But sites a and b carry the same load, and
so do d and e. Starting a and e from one build and b and d from another compares them in the same seconds, under the same
neighbours. Unchanged threads then agree within 1 to 2%. The figures below are the two pairs of one such run: CPU from
`/proc`, without the JIT compiler, on 12 shared vCPUs, `mail-write` at 20,000 a second unless noted.

| Change | CPU | Kept |
|---|---|---|
| Row cache and short jobs (row-cache.md) | -10%, -12%; `mail` -6%, -4% | Yes |
| Huge pages for all native memory. `glibc.malloc.hugetlb=1` alone covered 29% of it, because an arena grows in small steps; with `top_pad`, 91% | Applying thread -12%, gets -13% (two separate runs, not twins) | Yes |
| The store is written every 64 ms, not 15, so that sorted keys lie closer in the skip list | Applying thread -17% at 100 ms (two separate runs) | No: see below |
| Memtable inserts start from the previous key; no whole-key memtable filter for rows | Applying thread -16%, -13%; in all -2%, -1% | Yes |
| A voter that is nearer than the leader's majority delays its sync by a third of its slack | `mail`: WAL thread -23%, -38%; in all -2%, -2% | Yes |
| Live frames encoded and decoded on the event loop | Loop +10%, +6%; I/O thread -12%, -11%; in all nothing | Yes: see below |
| A pass over each frame that prefetches its replicas | -1%, +1% | No |
| Allocation prefetched twice as far ahead | +2%, 0% | No |
| Netty without bounds checks or its recycler | +1%, 0% | No |
| Less inlining | +6%, +3%, and half of the compiler's time | No |
| Rows merged at 7 sorted runs, not 4 (240 s) | Compaction -14%, -59%; in all -1%, -4% | No: see "Memtable size" |

The first five commits were then timed on the idle 32-vCPU machine, each on top of the last, in rotation. The host was busy during
the first round.

| Build | Commits per core-second, three rounds | Gain in rounds 2 and 3 | In budget, rounds 2 and 3 |
|---|---|---|---|
| 8899ddb | 3,354, 4,161, 3,872 | | 99.3, 99.0% |
| Huge pages | 3,225, 4,200, 4,027 | +2%, within the noise | 99.1, 98.9% |
| Row cache | 3,673, 4,383, 4,309 | +6% | 99.1, 99.2% |
| Short jobs | 3,814, 4,604, 4,377 | +3% | 99.2, 99.0% |
| Frames on the event loop | 3,935, 4,938, 4,844 | +9% | 99.2, 99.2% |
| Store written every 64 ms | 4,030, 4,655, 4,863 | -3%, within the noise | 98.4, 98.9% |

Two verdicts reversed. I had already removed the frames change on the twins' evidence; here the I/O threads fell by 0.4 core and
the loops did not grow, so it is back. My explanation, untested, is that threads spread over 32 idle processors share no cache,
and threads crowded on 12 do. The larger runs gained nothing here and cost tail latency, so the store is written every 15 ms again.

**My main wrong guess** was that the event loop waits for memory: a dependent load costs 275 to 410 ns on this machine, and a
message touches a dozen objects that other threads made or that have been idle for a round trip. Both kinds of prefetching attack
that, and neither gained anything among the twins; they were not timed on the idle machine. The loop's time is spread evenly over its instructions, on virtual processors that are
woken for a few messages at a time. Only RocksDB's skip list behaved as if it waited for memory.

Batching has a known ceiling. With the loop paced at 8 ms, which breaks the budget, a commit at 15,000 a second cost 312 us
against 427: no pacing policy can save more than about a quarter, and less at higher rates.

## Memtable size

A restart replays the memtable from the WAL. With 256 MiB, a node of 10 million groups voted after 11 to 13 s; with 128 MiB,
after 5 to 9.5 s. Twins over 150 s put the smaller size at +4% and +2% of CPU: inserts are 7 to 11% cheaper, and compaction
more than doubles. (Since voters share syncs, site a syncs more often than b, which adds about 2 points to the first pair.) Merging
at 6 runs made that +3% and +1%, at the cost of more runs for every cold read. I chose 128 MiB and 4 runs.

## The compiler after a site failure

A cut or a heal takes branches that the node has never taken. The JIT compiler has left those out, so the hottest methods
fall back to the interpreter at the moment of the most work. On 12 busy vCPUs the compiler took 2 cores for the next six seconds.
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` makes it compile every branch from the start. `bench outage` at 30,000 a
second, one run each:

| Options | Seconds from the cut until 85% are in budget | From the heal | Compiler meanwhile |
|---|---|---|---|
| Default | 7 | 5 | 2.1 cores |
| Every branch, nodes only | 4 | 2 | 1.1 cores |
| Every branch, nodes and generator | 2 | 4 | 0.7 cores |

It costs 8% of all CPU and 14% of the event loop, all the time, so it was not the default at first. It now is, unless the node has a
trained cache ([cold-start.md](cold-start.md)).

## Where the time goes

`mail-write` at 20,000 a second on 500,000 groups, 150 s into the run so that compaction is steady, at 3e88b3a; `mail` at 50,000 a
second, 50 s in, before its first compaction. Shares of all samples of two nodes, on shared vCPUs.

| Threads | `mail-write` | `mail` | Roofline of a write | What |
|---|---|---|---|---|
| Event loop | 29% | 30% | not counted | 13 messages, 9 WAL records, 3 header loads and write-backs for each commit; no method above 3% |
| Flush and compaction | 24% | 2% | 43% | 18 keys; a quarter of it is the kernel copying into the page cache |
| Network | 22% | 26% | 19% | A third is system calls; then gRPC's framing, TLS and protobuf |
| Store apply | 17% | 9% | 9% | On each of three replicas: four rows, a transaction id and a header |
| WAL | 7% | 11% | 18% | |
| Workers | 0% | 21% | 8% | Scans, procedures, and gets of rows that are used once |
| JIT and collector | 1% | 3% | | |

A commit allocates 33 KB over all nodes. The roofline of 130 us assumed 4 keys for each replica, no protocol logic, and two
otherwise idle cores for each process. The same machine spends 145 us on a commit in the load generator, which only builds
a request and waits for two responses.

## What limits it

The targets of 6,000 and 15,000 are missed; docs/performance.md has the figures.

- **Protocol logic is not in the roofline**, and is three tenths of the cost. Eight of a commit's 13 messages only retire its
  entry: `Committed`, `Applied`, `Settled`. Calling an entry stable as soon as every full replica has accepted it would remove
  six, for about 7%. I did not build it: a replica that crashed before the commit notice would hold the only copy of the entry as
  an undecided tail, after the witnesses had skipped past it, and recovery has no rule for that.
- **The store's cost follows its keys**, and there are six for each replica where the roofline has four. Keeping the latest
  transaction id in the header would save one only for a group that is not written again within ten minutes: about half of
  the customer's writes, and none of the benchmark's.
- **One event loop.** With the default round trips, site c is a full replica of every group. The budget is lost when its
  loop passes about 0.7 core, with half of the machine idle, and higher rates are what amortize the cost of an iteration. More nodes in
  a site lift the rate, and lower the efficiency.
- A hand-written codec could save perhaps half of protobuf's 9%. It would be plumbing that a library already does.

## The long runs at 38c9731

One run each, with a trained cache. They are not alternated with bff19e9, so they do not divide the gain among the changes;
row-cache.md, compaction.md, retirement.md, several-loops.md, cold-start.md and scale.md have those. Threads are in percent of a core, over all nodes.

| Run | Per core-second, in budget | At bff19e9 | Loop, I/O, WAL, apply, workers, RocksDB |
|---|---|---|---|
| `mail`, 130,000 a second | 13,306, 99.79% | 11,219, 98.97% | 294, 157, 47, 106, 247, 106 |
| `mail-write`, 27,000 a second | 4,442, 97.85% | 4,107, 99.81% | 194, 127, 43, 97, 3, 129 |

- Seven of `mail-write`'s ten intervals were over 98.7%, and one was 86%. The host stole time in that run; I did not show that this was the cause.
- With site c dark at 104,000 a second, 72.5% were in budget, against 83.6% in a longer cut at bff19e9, where 1,307 calls failed; now none did.
  The successor's loop was at 0.93 of a core, and is the limit.
- Light-load `mail` writes took Q + 4.2 ms just after that outage, and Q + 2.0 on a new cluster earlier. I suspected the pacing changes. A
  repetition on a slower machine showed two other causes. The returned site was still taking its groups back, at 670 elections a second, which keeps its
  loop at the paced 1,000 iterations a second: Q + 4.8 to 5.5 ms then, against Q + 3.5 to 4.4 before the outage. And each of those runs had a new generator
  with 4 s of warm-up, whose reads took 1.65 ms at 200 a second and 1.0 ms at 1,000.

## The runs at dfff658

docs/performance.md has the tables. Each group of runs had a new 32-vCPU machine, so only figures inside one rotation compare well.

**Against earlier builds**, in rotation, 4527150 with its cache is 16% (`mail`) and 20% (`mail-write`) above 879dd19, and 66% and 88% above
`baseline`, which was outside the budget. The ranges do not overlap. Against 879dd19, `mail` gained most in the workers (161 against 220% of a core), then in
RocksDB's threads (54 against 84) and I/O (150 against 179); the loops did not change (278).

**The five-minute runs**, with threads in percent of a core over all nodes. The first four shared a machine, and so did the last two.

| Run | Per core-second, in budget | Loop, I/O, WAL, apply, workers, RocksDB | Loop of c | Pauses of c, mean and longest ms |
|---|---|---|---|---|
| `mail`, 145,000, pinned | 13,328, 98.35% | 314, 155, 49, 121, 295, 128 | 77 | 11, 20 |
| `mail-write`, 34,000, pinned | 4,644, 98.97% | 234, 121, 47, 124, 4, 184 | 61 | 10, 21 |
| `mail`, 130,000 | 13,391, 99.73% | 293, 156, 46, 106, 252, 98 | 70 | 10, 16 |
| `mail-write`, 32,000 | 3,727, 53.86% | 317, 146, 53, 142, 5, 162 | 74 | 13, 30 |
| `mail-write`, 30,000 | 4,255, 99.59% | 211, 130, 44, 109, 4, 192 | 53 | 8, 17 |
| `mail`, 135,000, pinned | 13,786, 99.60% | 290, 145, 47, 112, 252, 109 | 71 | 11, 21 |

**The long runs do not confirm the gain of pinning.** In 20 s runs in rotation, three pinned threads gave `mail` +15, +5 and +17%, and `mail-write` +13, -4 and
+4%; five gave no more. I expected the 15,720 and 17,129 of those runs to meet the target over five minutes. On a million groups the workers cost 1.9 to 2.0% of a core
for each thousand transactions a second, not 1.1 to 1.3, and RocksDB's threads 0.8 to 0.9, not 0.5 to 0.6. Pinned and default then differ by 0 and 3%, at different rates.

**The failed `mail-write` run** at 32,000 a second is not explained.

- Its 30 s intervals were 13, 41, 13, 4, 25, 46, 99.7, 99.8, 99.2 and 98.0% in budget. 102,983 transactions failed, with 183,131 refusals and 170,409 hedges. The other `mail-write` runs had none.
- Site c's WAL syncs took 0.9 ms on average and 54 ms in the worst second, against 0.6 to 0.7 and 1.4 to 1.6. Its loop ran 658 iterations a second, not 1,010. Bytes written were not recorded.
- Pauses averaged 12 to 13 ms, with a longest of 34; the collectors used 7% of a core in all. That is too little for `MaxTenuringThreshold=2` to be the direct cause.
- The load took 39 s, against 20 and 24. The generator, which does not use the disk, also paused for longer (16 ms on average, against 6 to 7). Steal time was 0.02 cores.
- So the machine may have been slow for those minutes, in more than its disk; an overload that sustains itself through hedges is not ruled out. A repetition of 120 s on another
  machine, with default trap limits, gave 3,555 and 99.01% despite 1.2 cores of steal time: pauses of 6 to 7 ms, syncs of 0.7 ms (1.3 in the worst second), 15 hedges, 131 MB/s of WAL.

**Higher rates**, 15 s each at de0e89e. Pinned, with 0.7 to 2.7 cores of steal time: `mail` had 84% in budget at 170,000 a second and 12% at 190,000, and
`mail-write` 70% at 42,000 and 27% at 48,000. Two nodes per site had 78% at 220,000, 36% at 260,000 and 0.2% at 300,000; with two pinned threads each and 2 cores of steal time, none at any of those rates.
I suspected the generator's pauses of 125 ms at 300,000. ZGC removed them, and 2.9% were in budget. 9790ed3 once served all 300,000 with 52% in budget, and 160,000 on one node per site with
99.2%, where this commit's step at 150,000 had 90%. Those were other machines and the builds were not alternated, so a regression at saturation is not ruled out.

I then alternated them, with `mail` at 145,000 a second on 150,000 groups for 12 s, default trap limits and no cache. The host was very busy, and the share in budget follows its steal time.

| Build | Per core-second | Loop of c | In budget | Steal time, cores |
|---|---|---|---|---|
| 9790ed3 | 10,189; 10,328; 10,254 | 77, 78, 78 | 63, 74, 37% | 4.3, 2.4, 5.5 |
| dfff658 | 12,706; 11,333; 11,932 | 85, 88, 87 | 98, 56, 82% | 1.6, 4.4, 3.8 |

So the node as a whole is 10 to 25% better, and **its event loop is about 11% busier**, which would lower the rate at which one node saturates. The I/O thread and the workers
are a quarter to two fifths cheaper. I did not find which commit moved work to the loop.

To see whether hedges sustain an overload, I stopped site c for half of each 0.5 s, for 5 s, under `mail-write` at 32,000 a second. Hedges reached 2,200 a second and
ended about 4 s after the last pause, and calls failed as `OVERLOADED`. So they did not sustain themselves in that one run. It had 5.7 cores of steal time, and was outside the budget throughout.

Three nodes per site, at e46ceb2: `mail` gave 4,373 per core-second at 60,000 a second (99.95%), and `mail-write` 1,700 at 18,000 (98.68%).
