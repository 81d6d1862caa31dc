# What the fixes cost

## 0.3.0

Release 0.2.0 (d09986c) and 5a19568 alternated three times, each with a new five-site cluster, alone on a 32-vCPU AMD EPYC virtual machine. Every run verified its answers, and none failed a request. The figures are
transactions per server core-second. The runs are short, and `kopra cluster` sets `trust_local_clocks`, so they show neither the cost of checkpoints on cold data nor that of a client on a node's machine.

| `kopra bench` | 0.2.0 | 5a19568 | Medians |
|---|---|---|---|
| `mail --groups 20000 --median-messages 5 --rate 60000 --threads 4 --warmup 18 --duration 8` | 10,479; 10,696; 10,142 | 9,801; 9,359; 10,056 | 6% lower |
| `mail-write --groups 20000 --rate 15000 --warmup 6 --duration 12` | 4,015; 3,836; 4,211 | 4,049; 3,897; 3,963 | Within the spread |

At least 99.78% of the writes were in budget in every run. The difference in `mail` was not traced to a fix.

## 0.4.0

The same commands and method, with dad2ba9, on another such machine. Every run verified, none failed a request, and at least 99.85% of the writes were in budget.

| `kopra bench` | 0.2.0 | dad2ba9 | Medians |
|---|---|---|---|
| `mail` | 8,921; 10,369; 10,015 | 9,935; 10,588; 10,073 | Within the spread |
| `mail-write` | 3,489; 3,722; 3,536 | 3,470; 3,427; 3,333 | 3% lower |

So the 6% above did not repeat. These runs have no position jump, and do not show what [its entries](bugs/jump_read_precedes_tail_commit.md#cost) cost.

## 0.5.0

The same commands and method, with 8bee88b1, on a machine whose host was contended. Every run verified. The first `mail` run of 0.2.0 refused 1,779 requests as `OVERLOADED`, and no other run failed any.

| `kopra bench` | 0.2.0 | 8bee88b1 | Medians |
|---|---|---|---|
| `mail` | 8,169; 8,378; 8,307 | 8,180; 7,761; 7,755 | 7% lower |
| `mail-write` | 2,457; 2,616; 2,608 | 2,395; 2,424; 2,528 | 7% lower |

The ranges overlap only through 0.2.0's first, most contended run. The difference was not traced to a fix. Latency followed the host: 6 to 99% of `mail`'s writes were in budget with 0.2.0, and 87 to 99% with 8bee88b1.

The comparison was repeated with 9077acc4, on a quieter host. Every run verified, none failed a request, and at least 99.4% of the writes were in budget.

| `kopra bench` | 0.2.0 | 9077acc4 | Medians |
|---|---|---|---|
| `mail` | 10,007; 10,021; 9,777 | 9,499; 9,267; 9,279 | 7% lower |
| `mail-write` | 3,247; 3,305; 3,474 | 3,595; 2,913; 3,260 | Within the spread |

## 0.7.0

Release 0.6.0 (c308b580) and b1f3fd13 alternated three times, with the same commands and method, and the default of two members in a node. Every run verified, none failed a request, and at least 98.5% of the writes were in budget.

| `kopra bench` | 0.6.0 | b1f3fd13 | Medians |
|---|---|---|---|
| `mail` | 6,655; 8,899; 8,425 | 6,556; 7,969; 8,778 | 5% lower, within the spread |
| `mail-write` | 2,016; 2,377; 2,298 | 2,075; 2,223; 2,360 | 3% lower, within the spread |

The figures followed the host: its contention was highest in the first run of each. In the one uncontended run of each, both workloads differed by under 1.5%. These runs have no outage, erasure or backup, where most fixes have their cost.

The comparison was repeated with f94849e4, after which only the mail server changed. Every run verified, none failed a request, and at least 99.6% of the writes were in budget.

| `kopra bench` | 0.6.0 | f94849e4 | Medians |
|---|---|---|---|
| `mail` | 7,644; 8,991; 9,187 | 8,224; 7,804; 7,918 | 12% lower |
| `mail-write` | 2,277; 2,421; 2,527 | 2,449; 2,307; 2,289 | 5% lower |

The first run of 0.6.0 waited 30 s for the host's CPU, and its others under 1 s. The new build's runs waited 1 to 6 s. Without that first run, the ranges of `mail` do not overlap, so the cost may be real. It was not traced to a fix.
