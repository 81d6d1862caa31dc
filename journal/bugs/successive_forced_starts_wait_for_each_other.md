# successive_forced_starts_wait_for_each_other

**Found by** a model that fixed forced starts, on real processes, while it tested another fix. It repeats on the builds before and after those fixes.

**How it showed.** The disk of c1 contradicted those of a1 and b1. `force-start c1` timed out, and then `force-start a1 b1` did. a1 stayed `starting` for over 100 s, with no answer from c1. One command for all three nodes succeeds.

**Cause.** Not traced on real processes. In the script, b1 starts after the first command, and its proof restarts c1, which withdraws that command. The other two then wait for c1 in their resync, and do not skip it, since it has answered them.
A second `force-start c1` may end the wait; that was not tried.

**State.** Open. No fix was attempted.

**Test.** `ForcedResyncScenarioTest.bothSidesOfAContradictionStartIfTheyAreForcedInTurn`, which is expected to fail.
