# k15_slow_node_and_rolling_restart

**Found by** a model that loaded five sites with `mail` at 1,000 a second. The control failed no request.

**Repeated pauses: fixed.** Stopped for 900 ms of each second, c never shed its shards, and 3 writes timed out, one from another site.

| Fault at c, for 30 s | Failed before | Failed after |
|---|---|---|
| Stopped 75 ms, running 25 | 0; it shed | Not run |
| 700, 50 | No result: the generator loaded too slowly | 0; it shed |
| 900, 100 | 3, and 0 in a repeat; no sample showed shedding | 0; it shed |
| 1,000, 100 | 0; no sample showed shedding | 0 |
| 1,200, 100 | 0; it lost its majority | Not run |
| WAL syncs of 400 ms | 0; it shed | Not run |

So the failures are rare, and these runs show the change in shedding, not a lower failure rate.
Three causes: skipped ticks did not count as late; a tick after a pause, with no responsive majority, decided nothing; and the paused node substituted for healthy peers, which forbids shedding.
The first fix missed the third, and passed the test only at 1,200 ms. Cost: one pause counts as up to five late ticks, which can delay a take-back by about 1.4 s.
Test: `SheddingScenarioTest.nodeThatPausesRepeatedlySheds`. It failed before the fix with 8 pauses. That was then raised to 16, so that the leases end in the 500 ms case. It fails without the fix with 16 too.

**Rolling restart: fixed**, as [restarted_node_overloads_itself](restarted_node_overloads_itself.md).

The runs shared eight cores with other work, on a machine with a load of 29 to 120. Each figure is one run.
