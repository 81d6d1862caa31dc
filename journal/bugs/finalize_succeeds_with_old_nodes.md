# finalize_succeeds_with_old_nodes

A bug of the first form of cluster version 3, which no release has.

**Found by** an independent model testing the rolling upgrade.

**How it showed.** In a cluster of version 1 with nodes of both releases, `upgrade finalize` succeeded, and reached only version 2. The manual says that it is refused while the previous release answers.

**Cause.** This release supports three versions, so that 0.5.0 upgrades directly. The target was the highest version that all newer builds shared.

**Fix.** The target is the highest version of any build, and the others are outdated.

**Cost.** None.

**Test.** `UpgradeStatusTest`.
