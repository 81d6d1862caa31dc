# promoted_witness_is_never_demoted

**Found by** an independent model testing the core protocol.

**How it showed.** After a long outage, the promoted witness kept the rows of all rarely written groups. A later cut of 6 s made the full site copy each of them again.

**Cause.** The demotion needed the full sites' reports about the previous write, which the leader forgets within a second. And a promoted group retained no entry for any full site.

**Fix.** A write demotes the witness if all full sites are live, have space and are not on standby, unless a report shows that one lags. The demoted site keeps its rows until that is stable.
A promoted group retains entries for each row site as any group does, except for those that have been down for the promotion delay or have a full disk.

**Rejected.** A background pass that demotes unwritten groups. It costs a commit for each, and only frees space.

**Not covered.** A group keeps its extra copy until its next write. A follower stays a reader of a rarely written group, which costs one wait for its leases if it fails.

**Tests.** `OutageProgressScenarioTest.witnessIsDemotedInRarelyWrittenGroups` and `shortOutageCopiesNoRowsOfAGroupThatIsStillPromoted`.
