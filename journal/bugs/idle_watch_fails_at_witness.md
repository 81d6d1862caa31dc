# idle_watch_fails_at_witness

**Found by** an independent model testing watches.

**Symptom.** On a healthy cluster, up to a quarter of the idle polls at a witness site ended with `UNAVAILABLE`.

**Cause.** The witness gave the full site all of the remaining time. That site answers "no change" in its last tick, so the answer arrived up to a round trip after the witness's own deadline.

**Fix.** A forwarded watch gets half a lease less, or half of its time if that is shorter. The report suggests the round trip, which is not known for a node that is no peer.

**Cost.** Such a poll returns up to 0.9 s early.

**Test.** `WatchScenarioTest.idleWatchAtWitnessEndsWithNoChangeInEveryPhaseOfATick`.
