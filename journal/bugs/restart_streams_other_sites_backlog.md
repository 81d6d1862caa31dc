# restart_streams_other_sites_backlog

**Found by** an independent model testing the core protocol.

**How it showed.** While b was down, each restart or pause of c downloaded all 40 MB that its peers retained for b.

**Cause.** A page started each log at the source's stable position, which cannot move while a full site is absent.

**Fix.** The receiver retains those entries too. While another voter is absent, on standby, full or being rebuilt, it lists its own retaining groups from the cursor on, with their commit positions, in the page's query.
The source omits what they cover, and ends the page where the list ends. That needs cluster version 3.

**Rejected.** A first round trip that lists the source's groups doubles the queries. Leaving the stream out would make a site that has missed much repair every group singly.

**Cost.** Both nodes still read the header of each retained group, and the query names it.

**Test.** `OutageProgressScenarioTest.restartedNodeReceivesNoEntryThatItHas`.
