# successive_forced_starts_wait_for_each_other

**Found by** a model that fixed forced starts, on real processes, while it tested another fix. It repeats on the builds before and after those fixes.

**How it showed.** The disk of c1 contradicted those of a1 and b1. `force-start c1` timed out, and then `force-start a1 b1` did. a1 stayed `starting` for over 100 s, with no answer from c1. One command for all three nodes succeeds.

**Cause.** The first command made a1 discard its record of c1. Then b1 started, and its proof restarted c1, which withdrew that command. The resyncs of a1 and b1 waited for c1, since it had answered them.
c1 kept its old data, since it counts a forced peer only if that peer contradicts it, and a1 no longer could.

**Fix.** A node whose own start was forced also counts a running peer that has no record of it. It is then rebuilt after the usual comparison, as if the first command had never run.

**Test.** `ForcedResyncScenarioTest.bothSidesOfAContradictionStartIfTheyAreForcedInTurn`. On real processes the second command now ends after about 12 s, with all nodes running.

**Cost.** The side of the last command is kept, and the other side's commits go to saved copies.
