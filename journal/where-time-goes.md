# Where the time goes in `mail`

A measurement only: nothing was tuned. The build is 42c27953.

**Size.** The full job is 40 million groups and 300,000 requests a second on five sites. No cluster of machines was available, so this is the largest size that one machine gave:
**one million groups**, in memory, on five nodes of one member and 10,000 MiB each, with the WAN proxy (30 to 90 ms) and the generator, on 32 vCPUs and one disk. TLS and fsync were on.
Each rate ran once, the second on the cluster of the first. Both verified their answers. [Scale](../docs/scale.md) has the older runs with 40 million groups.

```sh
kopra cluster start --directory DIRECTORY --trust-local-clocks --members-per-node 1 --node-memory 10000
kopra bench mail --groups 1000000 --group-prefix m --rate 150000 --threads 4 --warmup 20 --duration 60 --verify-unwritten 0.001 --json
kopra bench mail --groups 1000000 --group-prefix m --reuse-groups --rate 300000 --threads 4 --warmup 10 --duration 30 --verify-unwritten 0.001 --json
```

Thread times are differences of `/proc/PID/task/*/stat` and `schedstat` over the measured time. Stages are the nodes' [histograms](stage-histograms.md).

| | 150,000 a second | 300,000 a second | Limit, and how it is counted |
|---|---|---|---|
| Served a second | 149,983 | 264,008 | |
| Failed | 0 | 1,284,388, all `OVERLOADED` | |
| In the latency budget; of the writes | 99.0%; 96.5% | 16.6%; 2.4% | |
| Server CPU of one request | 48.7 µs, or 2.0 times the limit | 51.4 µs | 24.4 µs: the [roofline](../docs/performance.md#roofline), from programs that only send the same messages, sync and write rows |
| **Single requests, p50 / p99, ms** | | | |
| Read at the home | 3.4 / 16.8 | 244 / failed | 0.4 at p50: this system under light load, which needs no other site |
| Read from another site | 65.5 / 104 | 352 / failed | One round trip, 30 to 90 |
| Write, from any site | 56.6 / 168 | 461 / failed | Q, the round trip to a majority, plus one to the home for a remote client |
| Write at the home, less Q | 9.3 / 46.8 | 432 / failed | About 0.5: two syncs of 0.2 ms in turn |
| **Stages of a write, mean, ms** | | | |
| In the client queue | 0.8 | 57.6 | |
| Loading the group, and evaluating | 0.9 | 7.5 | |
| Replicating, with Q | 51.7 | 96.8 | |
| Of that, the majority's delay beyond Q | 1.9 | 15.5 | |
| **A node's threads, % of one core, lowest to highest node** | | | |
| Computing: event loop | 52 to 70 | 72 to 89 | 100: it is one thread |
| Computing: workers | 3 to 6 | 24 to 68 | |
| Computing: store and compaction | 17 to 50 | 60 to 78 | |
| Sending and receiving: `kopra-live` | 34 to 39 | 28 to 34 | |
| On disk: the WAL waits for a sync | 9 to 24 | 16 to 32 | |
| Waiting for a core: event loop; workers | 0 to 1; 0 to 1 | 4 to 7; 9 to 52 | |
| Paused for garbage collection | 0.1 | 0.5 to 0.8 | |
| **The machine** | | | |
| Idle cores; cores that the host withheld | 19.0; 1.1 | 9.2; 2.7 | |
| Disk: MB written a second; busy | 158; 44% | 348; 45% | |

The job is a stream of single requests, so it has percentiles of requests, and no phase in which machines finish.
A node replaces its event loop's thread now and then, so the loop's shares are sums of samples 2 s apart, and may be slightly low.

## Why the last were last

- **At 150,000 a second, requests mostly wait for other sites.** 97% of a write's mean time at its leader is replication, and nearly all of that is Q. The p99 of all writes is two round trips, of clients away from the home.
  The late writes come in bursts: 53% were in budget in the worst second, and 99.7% in the median one. Site c stores every group, so it has twice the store's work, and is the slowest node in 7 of 13 stages. The bursts were not traced.
- **At 300,000 a second, the machines are busy.** The event loops compute or wait for a core for 76 to 95% of the time. Site c fell behind in the warm-up and was suspected, and the store work of d and e then was
  four times that at half the rate. Goodput stayed below the offered rate until the last seconds. That is the open `pause_near_capacity_fails_requests`.

## What stands in the way

One thread runs each member's protocol, with a flat profile, and it saturates before the machine does. The default of several members for each node spreads that, but cost more CPU
([Performance](../docs/performance.md#one-machine)). Speed work is suspended while bugs that lose data are open, so nothing was changed.
