# status_size_fails_on_node_loss

**Found by** an independent model testing the mail server.

**How it showed.** On real processes, one node of three was killed during `STATUS (SIZE)`. The commands in progress got `NO [UNAVAILABLE]` after 10 or 20 s, although the account stayed available.

**Cause.** The fix of [status_mixes_positions_beside_expunge](status_mixes_positions_beside_expunge.md) reads under a pin, which exists on one node only.

**Fix.** After a failed read, `AccountGroup.runAtOnePosition` runs its reads once more with a new pin. On real processes all 67 commands then succeeded.

**Cost.** A command in progress still waits for the timeout of its pinned read: the slowest took 10.8 s. A second failure during one command gets `NO`.

**Test.** `ConcurrentReadTest.statusSurvivesTheLossOfItsPin`.
