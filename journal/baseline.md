# The baseline

The tag `baseline` is commit 75fee38b033e, the first that ran the benchmarks on a real cluster.

`bench mail-write --groups 500000 --rate 40000 --warmup 15 --duration 25`, one node per site, alone on a 32-vCPU AMD EPYC
virtual machine: 2,162, 2,160 and 2,790 commits per server core-second, with 0, 0 and 5% in budget. It was past saturation.

At lower rates it still missed 99% in budget. One run each, on the same kind of machine, with `--warmup 25 --duration 20`:

| `kopra bench` | Per server core-second | In budget | p50 / p99 / p99.9 ms |
|---|---|---|---|
| `mail-write --groups 200000 --rate 15000` | 2,318 | 93.8% | 57 / 94 / 117 |
| `mail --groups 300000 --rate 50000 --verify-unwritten 0.01` | 6,048 | 98.9% | 4.3 / 147 / 175 |

CPU for each transaction falls as the rate rises, because batches grow, so a comparison with a later commit at a higher rate
includes that effect. At nearly the same rate, 9790ed3 gave 3,276 (99.8%; 15,000 a second, 50,000 groups, 5 s on cold nodes) and
8,948 (99.99%; 60,000 a second, 10 s on warm nodes). speed.md and overload.md say what changed.
