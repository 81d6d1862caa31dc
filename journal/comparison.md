# Comparing with other stores

## The problem

The target is five times the best peer's commits per core-second, in the same run. The planning figure for etcd was 785,
with default settings. A comparison with an untuned peer would overstate the lead.

## Tuning

All runs were on one idle 32-vCPU machine within 40 minutes, with Kopra at commit 8899ddb. Steal time was at most 0.07 cores
in the peak runs. Figures are commits per core-second.

| Store | Setting | Peak runs | Sweep, by client count | Kept |
|---|---|---|---|---|
| etcd | Default | 960 | 867, 899, 854, 932 | |
| etcd | `GOGC=400` | 1,184, 1,215, 1,130 | 1,337, 1,556, 1,373, 1,362 | |
| etcd | `GOGC=1000` | 1,496 | 1,359, 1,405, 1,733, 1,700 | Yes |
| MongoDB | Default | 220 | 236, 226, 213 | Yes |
| MongoDB | No compression of the network, the journal or collections | 245, 222, 222 | 218, 249, 221 | |
| Cassandra | Paxos v2, group commit, trie memtables, as planned | 189, 192, 151 | 178, 207 | Yes |
| Kopra | Default | 3,510, 3,663, 3,758 | 2,706, 3,422, 2,423 | |
| Kopra | Five full replicas | 2,899, 2,468, 2,416 | 2,522, 2,947, 3,054 | |

- One environment variable gave etcd 56% in single runs, and moved five times its figure from about 4,800 to 7,500, which is
  near the roofline of 7,700. Part of that gain may be the run's length: the default and `GOGC=1000` ran one peak each, on a
  smaller database than the later peaks of `GOGC=400`. Its memory use was not recorded.
- At its peak, etcd answered 2 to 7% of its commits with an error, which the driver counts as indeterminate. None of them
  was stored. Kopra had no such outcome in 8.9 million commits.
- I expected MongoDB to gain from not compressing incompressible rows. The difference is within the noise: its primary is
  saturated by the transactions themselves. The documented figures are those of the three runs without compression.
- Cassandra was not tuned further. It would need eight times its figure to be the best peer.
- Kopra with 12,000 clients fell to 24,311 commits a second with a p99 of 4.5 s, in a step with 0.56 cores of steal time.
  With five full replicas it slowed from run to run; the cause was not profiled.

## The second series

etcd and then Kopra (38c9731, default settings, so every branch compiled) ran within 12 minutes on another 32-vCPU machine. A build
used two of etcd's cores during its warm-up and latency steps. Steal time was at most 0.14 cores in the peak runs, and up to 0.9 in etcd's
sweep. MongoDB and Cassandra were not run again.

| Store | Peak runs | Sweep, by client count | First series |
|---|---|---|---|
| etcd, `GOGC=1000` | 954, 1,016, 1,059 | 767, 1,157, 733, 1,131 | 1,496 |
| Kopra | 3,294, 3,070, 3,143 | 1,728, 2,425, 2,754 | 3,663 |

The ratio rose from 2.4 to 3.1 because etcd fell further than Kopra did, so **this shows no gain in Kopra**. Its figure fell by 14%,
and its sweep by more: 13,000 commits a second with 4,000 clients, a p99 over 2 s, and actions that gave up on conflicts. Its light-load
p50 was 119 to 180 ms against 115 to 175. A slower machine and the default compiler options (6 to 8%) would explain part of that. A
regression for clients away from their group's home is not ruled out: 8899ddb was not run beside it, and the run was not profiled.

Against that, the same commit with a trained cache gave 4,329 on a third machine, with 8,000 clients: 40,081 commits a second, a p99 of
0.5 s and no action that gave up. So the machine is the likelier cause. etcd gave 1,291, 1,203 and 1,380 that day on a fourth machine of that kind,
which would be 3.4 times; the two did not share a machine.

## What the driver hides

It chooses the client's site independently of the mailbox. A store with one leader does not care, but Kopra forwards four
in five reads and commits, which costs two more frames each and a round trip. I left that unchanged, because a driver that
knows about homes would no longer be the same driver.

## The third series

All four stores ran on one machine within 20 minutes, with Kopra at bc3dca0 and a trained cache. Steal time was at most 0.03 cores.

| Store | Peak runs | Sweep, by client count |
|---|---|---|
| Kopra | 4,356, 5,222, 4,560 | 3,492, 4,411, 3,795 |
| etcd, `GOGC=1000` | 1,419, 997, 1,414 | 1,463, 1,681, 1,488, 1,689 |
| MongoDB | 247 | 244, 201, 228, 235 |
| Cassandra | 180 | 174, 206 |

The ratio of the medians is 3.2, and that of the best steps 3.1. Five times etcd is 7,070, which is 92% of Kopra's roofline.

The second series' 3,143 (against etcd's 1,016) was far below `kopra bench`. This 4,560 is 7% below the 4,891 of short `kopra bench` runs on another
machine, so most of that gap was the machine and the missing cache; I did not separate the two. Two variants followed, with 8,000 clients and two steps of 15 s:

| Variant | Commits per core-second | Commits a second | Steal, cores |
|---|---|---|---|
| Every client at its mailbox's home | 4,848, 4,754 | 52,023, 49,879 | 0.2, 0.4 |
| Kopra's default heap, not the script's 8 GiB | 3,806, 4,001 | 36,264, 37,526 | 1.5, 1.8 |

I expected forwarding to explain much more than these 5%, which are inside the range of the peak runs. The steal time makes the second variant
inconclusive, so the script keeps its heap.

The driver gives every store the same rows, retries, cores and rule for choosing the client count. The differences that remain:

- For Kopra: three full copies against five. Five copies cost a third in the first series, and were not run again. An error costs etcd CPU
  and counts as no commit, but its step without errors gave 1,463, so that changes little.
- Against Kopra: only it uses TLS, and its clients ignore homes.
- 5% of Kopra's attempts and 2 to 4% of etcd's abort, because 8,000 clients share 100,000 mailboxes.
- With 12,000 clients Kopra again had a p99 of 3.5 s and lower throughput, now without steal time. Not profiled.

## Before and after the group store

aca8886 gave 3,114 and 3,867 commits per core-second, where bc3dca0, on RocksDB and with a trained cache, had given 4,356 to 5,222 against etcd's 997 to 1,419. With five full copies, 8899ddb had given 2,468.
**So this comparison got worse**, although the open-loop `mail-write` got better. The two were not alternated, and the later one lost two cores to its host.

Its figure also fell during the run, from 4,799 in the first step, as the mailboxes grew. On four-core machines, site c wrote 3.4 times the payload under this load, and its checkpoints took 1.1 cores. I infer that
folding incompressible 1 KB rows is the limit. The run was not profiled or repeated; [overload.md](overload.md#the-store-stalls-first) has a profile of such checkpoints.

## PostgreSQL

PostgreSQL 18.6 has its primary at site B. A read and a commit are one prepared statement each, so each costs one round trip, and the
counter tables have free space for updates within a page. The driver adds up the CPU of each server's processes.

| First run, on a busy machine: 300 clients, 512 MB of buffers | Result |
|---|---|
| Commits per core-second in three steps of 3 to 5 s | 1,178; 1,236; 1,511, at about 3,100 a second. The counts verified |
| Read, then commit, at 100 a second | 38 ms at B to 199 ms at E |
| One mailbox, 500 offered a second, `lock_timeout = 1s` | 3.8 commits a second, with latencies of up to 140 s |

In the last case the waiters for one row probably filled every connection, so `lock_timeout` is now 50 ms. That case has not been run again,
and `COMMIT_DELAY_MICROS` has had no sweep.

## One command

`compare.sh` runs the stores in turn, with the same cores, driver and rule for the client count. It has had only this small run, in which all five servers, the proxy and the driver shared three cores of a busy machine.
Each store had 1,000 clients, 30 s of warm-up and 15 s of measurement. Every run verified its counts.

| Store | Commits per core-second | Commits a second |
|---|---|---|
| Kopra | 2,452; 1,028 | 5,063; 2,708 |
| PostgreSQL 18 | 1,342; 1,365 | 2,888; 3,259 |
| etcd 3.5 | 1,058; 1,211 | 2,074; 2,522 |

**These runs show neither target, and are no published comparison.** In the first round the host withheld 1 to 3 of the machine's 32 cores from the other stores, and none from Kopra. In the second, builds shared the cores.
Kopra's five JVMs were probably still compiling in both, since its warm-ups gave only 1,619 and 624; that was not profiled. It also needs several times this rate to fill its batches.

PostgreSQL's primary used nearly 90% of its CPU, about 650 µs for each commit. So it will be limited by one server's cores, and the figure per core is the one to compare.

## Three stores on an idle machine

One 32-vCPU machine ran the sweeps and then three rounds of Kopra, etcd and PostgreSQL, within 17 minutes. [docs/comparison.md](../docs/comparison.md#throughput) has the rounds.
Each peer then ran with its best step per core. Kopra's 8,000 clients came from the earlier series.

| Sweep, steps of 5 s | Clients | Commits per core-second | Commits a second |
|---|---|---|---|
| etcd | 2,000; 4,000; 8,000 | 1,412; 905; 1,070 | 8,976; 6,832; 9,209 |
| PostgreSQL, `commit_delay = 0` | 500; 1,000; 2,000 | 2; 793; 585 | 6; 2,580; 1,809 |
| PostgreSQL, `commit_delay = 2000` | 500; 1,000; 2,000 | 1,746; 1,003; 1,835 | 4,604; 3,114; 4,865 |

- The host withheld 4 cores in etcd's second step, and 0.9 in its third. Earlier sweeps had steps of up to 1,733, against which Kopra's median would be 3.4 times.
- **PostgreSQL collapsed in two of three rounds,** to 69 and 2 commits a second, with 3,300 aborts a second and a primary at 100% CPU. The query plans use the indexes.
  The aborts can only be the `lock_timeout` of 50 ms, which was added for the busy mailbox and had never run at saturation: with so few commits, hardly any version was stale.
  That timeout covers every heavyweight lock, so I infer that the backends timed out in the queue for extending a table. It was an error of the harness, and `compare.sh` now sets no timeout.
  The one round without a collapse gave 1,367. Without the timeout, on another machine, the sweep gave 1,696, 1,552 and 1,219, and nothing collapsed. The manual has the runs that followed it.
  `commit_delay` was not swept again, so its advantage above may have come from the timeout.
- Kopra used 7 to 8.4 of its 15 cores, so its closed loop was limited by latency. With five full copies it used 11.5 and committed far less, which is a larger loss than the third of the first series. It was not profiled.

## Latencies and YCSB of release 0.2.0 and earlier

Latencies are the p50 in ms at 100 operations a second, as the range over the five client sites.

| Store | Read, then commit | Linearizable read | Commits a second on one mailbox, of 500 offered |
|---|---|---|---|
| Kopra | 116 to 176 | 37 to 67 | 22 |
| etcd | 77 to 299 | 37 to 177 | 14 |
| MongoDB | 102 to 346 | 59 to 137 | 5 |
| Cassandra | 119 to 209 | 39 to 69 | 0 |

The driver uses neither of Kopra's latency features: its clients are not at their mailbox's home, and it retries optimistic
transactions instead of calling a procedure.

Five sites and YCSB shared 6 vCPUs of a busy AMD EPYC virtual machine, with the client and every home at site `a`, whose
majority is 40 ms away. Keys are Zipfian, and records have ten fields of 100 B. The workloads ran in rotation, three times
for 20 s each, with no error and with every read verified. Latencies are p50 / p99 in ms, the median of the three runs.

| Workload | Operations a second | Read | Update | Read, then update |
|---|---|---|---|---|
| A: 50% updates | 9,002 (8,698 to 9,142) | 3.3 / 17 | 46 / 62 | |
| B: 5% updates | 20,022 (19,520 to 20,756) | 8.8 / 21 | 53 / 69 | |
| F: 50% read-modify-write | 8,101 (7,965 to 8,188) | 3.8 / 17 | 47 / 63 | 51 / 77 |
