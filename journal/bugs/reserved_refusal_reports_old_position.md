# reserved_refusal_reports_old_position

**Found by** an independent model that checked histories, from an earlier one's lead.

**How it showed.** With `read_policy: quorum`, a group's former leader refused a stale commit with position 2, after the new leader had acknowledged position 3.

**Cause.** A refusal that waits for a reservation was sent at once. Every other answer without an entry first confirms, as a current read, that the node still leads.

**Fix.** Both use `WritePipeline.sendAnswer`.

**Cost.** Where the leader cannot read from its leases, such a refusal takes a round trip to a majority, out of its reservation's time.

**Test.** `FormerLeaderScenarioTest`. A first version with the default policy passed without the fix, because the new leader had to invalidate the former one's lease.
