# A restarted node takes back more load than it can serve

**Found by** a model that ran rolling restarts under load, for [K15](k15_slow_node_and_rolling_restart.md).

**How it showed.** With saturated cores, two rolling restarts failed 709 and 475 requests with `OVERLOADED`, all at the restarted site, seconds after its node ran again.
To repeat it at will: five sites, `mail` at 4,000 a second; restart c1, and once it has taken its shards back, confine it for 30 s to one core that three busy processes share. 13,167 of 279,725 requests failed.

**Cause.** A node shed nothing in its first minute, because cold code looks like a slow machine and needs its load to be compiled. That held however far behind the node was. The Java client fails requests after 5 s of overload.

**Fix.** A node also measures whether it is *overloaded*: in 11 of 25 ticks it refused requests, or they waited 100 ms. A restarted node that is slow and overloaded sheds in its first minute too, unless its successor is overloaded.
The same run then failed none of 279,703. Each figure is one run, on a machine with a load of about 70.

**Wrong guesses.**
- The first version asked for a *fast* successor, as later sheddings do. The timeline of a failing run showed that on saturated cores all peers are slow, and still serve every request. For the same reason the node took its shards back at once, since most peers were slow.
  Both rules now ask whether the successor is overloaded, which its load report says.
- The load that the node takes back counted as a doubled load, which forbids shedding for 10 s.
- Stopping the node for 180 ms of each 200 failed no request, and one core for 21 processes made it unreachable, which is an ordinary failure. Neither shows the bug.

**Cost.** After such a shedding, the wait for "fully replicated" is at least 20 s longer. A node that is only slow behaves as before. One new field in the load report.

**Tests.** `SheddingScenarioTest.restartedNodeThatIsSlowUnderItsLoadKeepsSomeShardsShed` and `overloadedRestartedNodeShedsToPeersThatAreSlowButKeepUp`. `restartedNodeThatIsSlowButKeepsUpShedsNothingWhileItWarmsUp` is their control.
