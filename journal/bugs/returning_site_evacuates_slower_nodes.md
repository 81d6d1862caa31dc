# The first node of a returning site was given all the site's shards

**Found by** a reader of the planner, as a lead. An independent model testing membership showed it on real processes.

**How it showed.** A site was down for longer than the replacement delay, and its hosts booted ten seconds apart. The first node copied all shards of the others, which then copied them back.

**Cause.** A node's silence counted toward the delay while its whole site was down. Only the lack of a substitute held the replacement back.

**Fix.** `MemberMonitor` starts the delay no earlier than the last time at which all members of the site were down.

**Cost.** A node that is added to a site whose nodes are all dead gets its own share at once, and the rest only after the delay. `node replace` moves them at once.

**Test.** `AbsenceScenarioTest.replacementDelayStartsAgainWhenTheFirstNodeOfASiteReturns`.
