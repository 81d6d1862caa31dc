# A rate limit for a certificate that overloads a node

**Problem.** [Fair shares](admission.md#a-batch-job-beside-mail) prevent other certificates' failures, but a saturated event loop still delays their writes. Only a Java client in a closed loop yielded.
The target is `mail` at 99% in budget beside a job at five times the capacity.

A limit in the node had been rejected: a large application would fail requests to keep a small one fast, and the limit would sustain its overload. These rules answer that.

| Risk | Rule |
|---|---|
| An application is limited in a surge or a failover | No limit is below 2.5 times the certificate's usual rate. A job has almost none, because congested periods and those with an excess do not count |
| A restarted node knows no usual rates | It limits nobody before it has had 5 s of requests without congestion |
| A new application starts with a burst, and then needs more than its limit but less than the node | The limit is lifted for 2 s after 2, 4 and then every 8 minutes. Until then it does lose requests |
| A job that the node can serve is slowed | Only a wait of 100 ms or a refusal starts a limit |

## Measurements

Each node had one core and the C1 compiler, and kept its data in a tmpfs. `mail` ran at 1,000 a second. The job had its own process, wrote 1 KB to each of 10,000 new groups, and started with the measured time.
Other processes kept the machine at a load of 35 to 90 on 32 cores, and used these cores too. **`mail` alone was 83%, 98% and 99.97% in budget in three runs on three sites,** and 100% on one site. So these runs cannot decide the target.

| Sites | Job | Before: in budget (writes); the job's commits a second | With the limit |
|---|---|---|---|
| 3 | 50,000 a second for 30 s | 59.8% (17%), 64.8% (16%); 10,000 | 98.3% (95%); 4,500 |
| 3 | The same for 140 s | | 98.5% (94%); 4,500 |
| 1 | The same for 30 s | 71.7% (33%), 73.5% (32%); 9,000, 14,000 | 96.5% (94%), 96.7% (94%); 3,500, 4,500 |
| 3 | 20,000 unary gRPC calls a second | 91.6% (80%); 2,000 | 97.3% (92%); 300, with the last variant below |
| 3 | 10,000 in flight, with none failed | | 97.7% (92%); 2,000, with the last variant below |

The first two seconds have 49 to 89% in budget: the job's client has no window yet, and the code is cold. After the third second, the 30 s runs at a fixed rate average 99.1 to 99.5%. Lifting the limit cost two seconds at 81 and 86%.
The job needs about 10 s to climb from its first limit, because the rate that it had reached before was that of creating groups.

## What failed

| Attempt | Result |
|---|---|
| Congestion is any period with 3% of its requests in a late iteration | Other processes made most periods late, so the job stayed at its minimum of 300 a second. The loop must now also be 60% busy |
| Start the limit after a backlog of 1 s, and leave the queued batches to the fair queue | The onset had 17% and 31% in budget, against 39% and 81% in the next build, which also had the new signal. Single runs |
| End an expired limit with no trial time | In the model of `CertificateLimitsTest`, the excess that the limit itself had caused started the next one at once |
| Raise the limit only below 50% busy, and spread mass refusals over ticks | The job's rate halved, and `mail` had 97.4%. The remaining dips also came with a job of 200 a second, so the job's rate is probably not their cause. Not kept |

## Open

- Run `kopra-bench/batch-job none 50000 0` on a quiet machine, with several cores for each node.
- The signal is this node's event loop. A job that saturates only a follower or a disk is not slowed further; `late_writes` would show that.
- The messages that a job enqueues are deliveries, which have [a fair share](bugs/deliveries_bypass_certificate_limit.md) but no rate limit.
