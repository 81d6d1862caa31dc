# contradicting_disks_wait_before_finalize

**Found by** simulator seed 82005958. It was not reproduced on real processes.

**How it showed.** Before cluster version 3, two starting nodes reported that their disks contradict each other, and the advised `force-start` had no effect.

**Cause.** The wait applied in every cluster version, but the command overruled a contradiction only from version 3 on.

**Fix.** It overrules one in every version. By reading, a node of 0.6.0 believes any report and sets its data aside, so only two nodes of this release can wait for each other.

**Cost.** None. Before version 3 the other side sets its data aside without a comparison, as in 0.6.0.

**Test.** `ContradictingDisksScenarioTest.forcedStartOverrulesAContradictionBeforeClusterVersion3`.
