# 1,000 nodes, and the peak through a ten-minute outage

[docs/scale.md](../docs/scale.md) has the figures. [scale.md](scale.md) has the runs of earlier releases.

## The questions

These were written before any machine was borrowed.

1. **Do 1,000 real nodes survive the loss of a node and of a site, and take ten more, with no failed request?** Does `status` take 2 s, and does an idle node cost what it costs among 100?
   The simulator has 1,000 nodes, but no handshakes, sockets or CPU time. One 32-core machine cannot carry them: 100 idle processes take 5.8 cores and 24 GB, so 1,000 need 58 cores and 240 GB before any load.
   100 cold processes saturated 10 cores while they connected and loaded. So the smallest cluster that I expect to carry 1,000 has about 0.3 cores for each: 40 machines with eight cores.
2. **Do 25 four-core servers with 40 million groups carry 300,000 transactions a second through a ten-minute outage, a power loss and a destroyed server, with no failure and no wrong answer?**
   Release 0.5.0 failed 0.53% with a cut of 90 s, and served 8,100 per core-second. The targets are none and 16,000. The rows and retained entries take over 300 GB, and one 32-core machine is saturated by this outage at 200,000 a second.
