# The baseline

The tag `baseline` is commit 75fee38b033e, the first that ran the benchmarks on a real cluster.

`bench mail-write --groups 500000 --rate 40000 --warmup 15 --duration 25`, one node per site, alone on a 32-vCPU AMD EPYC
virtual machine: 2,162, 2,160 and 2,790 commits per server core-second, with 0, 0 and 5% in budget. It was past saturation, and
was not measured at a rate that it could hold, or on `mail`. speed.md and overload.md say what changed since.
