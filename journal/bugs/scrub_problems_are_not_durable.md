# scrub_problems_are_not_durable

**Found by** a model that listed the manual's caveats.

**How it showed.** A restart cleared the groups that the scrubber cannot compare, until their next visit, a scrub interval later. Repaired findings could displace an unrepaired one.

**Cause.** The list was only in memory, and the record dropped its oldest finding.

**Fix.** From cluster version 3 the reported groups are stored, and the node retries them after a restart, also if it no longer leads them. A full record drops a repaired finding first, since its saved copy reports it too.

**Remains.** A status names at most 16 groups of each kind. The others are still compared again, and take the place of those that are resolved; after a restart, only from their next regular visit.

**Test.** `SlowScrubScenarioTest.groupThatTheScrubberCannotCompareStaysReportedAfterARestart`. The order of dropping has none.
