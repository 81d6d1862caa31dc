# Clones that never started stopped the real cluster

**Found by** an independent model testing operators' mistakes.

**How it showed.** Copies of the hosts booted with the same configuration. They stayed `starting`, and while they ran, the real cluster committed 6 to 19 of 300 requests.

**Cause.** Each start-up query of a clone counted as a restart of the member. The receiver then dropped the real member's frames until it had answered a challenge, and the next query started another.

**Fix.** The queries no longer arrive: a node answers a connection only if the caller is the process at its own address ([running_clone_sets_production_aside](running_clone_sets_production_aside.md)).

The report suggested remembering a run id whose challenge the member on record has answered. That leaves one dropped round trip for each start of a clone, and does nothing while the real node is down: the challenge then stays unanswered.

**Cost.** Each attempt of a clone, up to four a second for each lane, costs a connection to the real node. The clone is logged, and is not named in `status`.

**Test.** `PeerNetworkTest.refusesACopyOfAPeerWhetherOrNotTheOriginalRuns`.
