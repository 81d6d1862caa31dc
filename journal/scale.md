# Separate machines

Two-core virtual machines with tunnelled networking, five sites at the documented round trips, TLS, separate generators. Their
speed varies by up to a factor of two, and a machine's own CPU use was about twice its server's, because of the tunnels. The runs
used several builds from before and after witness skipping, and lasted 30 s unless noted. They are a first survey: none was
repeated, and the bottlenecks were not profiled.

## `mail`, 100,000 groups for each server

| Servers | In budget at 500 a second for each | At 1,000 | At 2,000 | At 3,000 | Per core-second at 3,000 |
|---|---|---|---|---|---|
| 5 | 99.9% | 99.6% | 96.2% | 90.7% | 3,800 |
| 10 | 99.9% | 99.8% | 96.6% | 93.6% | 4,100 |
| 25 | 99.9% | 98.1% | 92.4% | 87.4% | 4,000 |
| 50 | 93.2%, then 99.3% | 94.1% | 77.0% | 75.3% | 4,200 |

CPU per transaction does not grow with the cluster. The tail does. A commit needs all three full replicas to be prompt, and
young collections on these machines took 55 to 77 ms; with more machines, more of them are slow ones. Fifty servers completed
220,000 a second of 225,000 offered, 41% in budget. **The customer's peak is missed by a wide margin.**

## Other runs

| Run | Result |
|---|---|
| Load of 40 million groups on 50 servers | Completed. The result of the peak run after it was not collected |
| `mail-write` on 75 servers | 100,000 a second with no failure, 65% in budget; 200,000 for 120 s with 0.4% failed, 8% in budget; about 280,000 of 300,000 |
| 1,000 processes on 50 machines | Formed; `mail` at 20,000 a second verified, 93% in budget; a site cut stalled its groups 3.1 s and others 3.5 s |
| Power loss of one, two and all sites, clock steps, a slow disk, a destroyed machine; 3 and 5 sites | Four histories, 284,514 operations, no violation. Builds 1905c56 and c272be6, before witness skipping |
| Pacing interval of 1, 2, 3, 4 ms at 1,500 a second for each server | 98.1, 96.7, 96.7, 93.0% in budget, for about the same CPU |
| G1 against ZGC | ZGC was worse in a first comparison. Four later pairs at 3,000 a second gave 89 to 95% for G1 and 90 to 98% for ZGC, which decides nothing |

Under overload, a closed loop of retries took a leader's whole CPU, at 16 refusals for each commit. In an open loop, one slow
node of 50 reached 10 s latencies, because clients retry `OVERLOADED` until their timeout. The client has no window for each node.

Not run: 250 one-core machines, the 10-minute cut at the peak, a store of 30 GB, and so the sizing guide.
