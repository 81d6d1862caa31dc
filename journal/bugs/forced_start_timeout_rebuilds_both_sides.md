# forced_start_timeout_rebuilds_both_sides

**Found by** the author of the ten-lease timeout, by reasoning. It was argued to have no fix, and had no test.

**How it showed.** In a scenario, the controller's proposal to give up the skipped member was accepted, and its replies were lost. The forced node then believed the skipped member, and set its data aside.
When the proposal committed, the skipped member gave up its disk too, and two shards needed `recover`.

**Cause.** The forced node decided while a map that decides the opposite could be chosen and unknown.

**Fix.** The argument overlooked that the node need not decide. What the skipped member waits for is only that it answers as an empty node, which `DiskDiscard` does while it still has the data.
So a forced member now asks for a new epoch there, and compares nothing until a map has answered. That map follows every chosen one. If it has given up the other side, the node cancels the discard and restarts with its disk.

**A wrong guess.** The first scenario dropped all messages of the system group, and passed without the fix, since no proposal was ever accepted.

**Cost.** One more map before the rebuild of a forced node. Its admission needs the same majority.

**Test.** `ForcedStartScenarioTest.onlyOneSideIsRebuiltIfTheEvictionCommitsLate`. It has not run on real processes, whose proxy cannot drop only those replies.
