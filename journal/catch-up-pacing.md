# Pacing a catch-up by the peers' load

## Problem

At 200,000 transactions a second, 24% of the writes were in budget while site c was cut off, and 3% after it had returned.

## Where the cost was

`bench outage --outage-site c --median-messages 1` with a cut of 40 s ran on four shared cores, with the C1 compiler. Those cores were nearly saturated even before the cut. One run each, and the second has a lower
rate, so compare the counts and not the latency.

| | Before: 14,000 a second | After: 12,000 a second |
|---|---|---|
| Lagging groups; seconds to catch up | 52,700; 33 | 60,100; 34 |
| Failed | 10,469 | 0 |
| Fetches at c | 11,700 | 830 |
| Elections at c | 1,330 | 830 |
| Lowest share of b's commits in a batch, over 6 s | 43% | 70% |

In a profile of the first run, applying pages took 5% of c's event loop. **The stream is not the expensive part; leaving it is.** Four things were wrong:

1. **The load counted as light**, because the loops used under half of a core. They were waiting for one. All shards returned at once, and every request then repaired its group singly.
2. **No sign of saturation lowered the rate.** The only signal was the rise in late writes, and its margin grows with their share: at 76% late it is 32 points, which cannot be reached. A loop above 90% only switched that signal on.
3. **A late page of a change list multiplied.** The holder repeats its request after 500 ms, and each copy of the page requested the next one, so the copies never ended.
4. **The stream omits each shard's last seconds**, which were repaired singly.

## Design

| Rule | Reason |
|---|---|
| The rate falls while a peer is overloaded or its loop is above 85%, or late writes have risen | A catch-up uses what live traffic leaves |
| A stream that is behind its schedule yields only to its own store and lanes. The schedule is twice the outage, from 30 to 200 s | It must finish. This replaces a fixed floor of 35,000 groups a second |
| Shards return early only while no node is late, and a quarter in each tick | The repairs on demand stop the steps if they add load |
| After 4,096 groups, the stream makes a second pass | It costs a scan of the index, against about ten messages for each single repair |

The four were not measured one by one.

## At 200,000 a second

Three alternating runs on 32 cores cut site c off for 43 s, with 600,000 groups. The candidate had the first version of this pacing and of [admission](admission.md), and also the first handovers of blocks under load.

| | Before | Candidate |
|---|---|---|
| Failed | 0.67; 0.41; 0.30 million | 0.81; 1.07; 1.46 million |
| Fetches a second in one run, from 13 s after the cut | 260 to 940 | 4,400 to 17,700 |
| Streamed groups a second | 1,300 to 2,900 | 900 to 1,400 |

**The candidate was worse, and no catch-up ended.** The handovers filled every loop. Two changes here followed, from reading the code; that run did not count fetches by cause.

- The schedule had yielded to an overloaded peer. But the successor is overloaded because of the standby, so the stream stayed at its lowest rate. The schedule now holds regardless.
- An outbox lives for a commit, a delivery, 500 ms and a cleanup. With 200 ms of queueing it is overdue at every follower, which then asks the leader twice a second, and so is a tail. Those scans had
  no pacing below 32,000 groups a second. While a peer is saturated, they now skip 31 of 32 visits to a group whose leader is live, and as many background elections and queries about retention.

The four-core outage at 12,000 a second was then repeated once, on a busier machine and with other changes. It caught up as fast, but **16,590 requests failed**, about 8 s after the heal. The stream's rate was the same as before, near its minimum,
which is too high for nodes this small. It is not known whether the two changes help.

## The strict share cannot reach 90%

While a shard is on standby, its writes commit through a farther majority: 15 to 30 ms more with the default round trips, of a budget of 25. The writes of c's own users also cross to the successor.
So by the healthy budgets, at most two fifths of a standby shard's writes can be in budget, and those with 10 ms to spare. That explains much of the 3%. `write_return_periods` has the share with the outage's budgets in those shards.

## Not built

- Deferring the retirement of entries at the successor. Its next write to such a group would leave the batch path to resend them.
- Listing a group only once for an absent successor. The stream could satisfy that one mark and omit later entries, and the successor would then read stale rows. So the backlog has each write from each voter: 250,000
  changes for 60,000 groups, which took about 4 s to read.
