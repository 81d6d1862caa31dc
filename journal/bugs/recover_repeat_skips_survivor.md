# A repeated `node recover` left out a survivor that the operator had named

**Found by** an independent model, as a lead. [The fix that accepts a repeat](recover_repeat_refused_after_rejoin.md) caused it.

**How it showed.** After `node recover a1 b1`, the command `node recover a1 b1 c1` succeeded with no message although c1 answered, and did not declare it lost. A first command is refused in that case.

**Cause.** A repeat skipped every named node that answered, as one that had rejoined.

**Fix.** A member without an admission token has never rejoined, so naming it is refused as in a first command. For every other node that it leaves out, the command prints a line that says so.

**Rejected.** Refusing every survivor. The map does not tell one that was admitted before the recovery from a node that has rejoined and finished its copy, and member ids do not either. That needs a mark in the map, and a rule that clears it.

**Cost.** None.

**Tests.** `UnfinishedRecoveryTest.repeatedRecoveryRefusesToSkipASurvivorThatHasNeverRejoined` failed before the fix, as did the same commands on real processes. `repeatedRecoveryIsAcceptedWhileALostNodeIsRebuilt` checks the line.
