# decoded_overlays_exceed_budgets

**Found by** the model that fixed the other heap bugs, while it listed [the bounds of a node's memory](../memory-bounds.md).

**Symptom.** An import of small rows over a link of 1 MB/s, beside small conditional writes to the same groups, left 254 MiB live in the leader's heap of 345 MiB, and its requests timed out.
The import alone left 134 MiB. No node exited in two runs of a minute.

**Cause.** A read decodes the group's tail and unwritten effects into a `RowOverlay`, where a put of 14 bytes takes about 170. The budgets for tails and for the storage backlog counted the encoding.

**Fix.** Both count 160 bytes for each mutation, and the backlog also the effects of an entry that commits after its own batch. Counting reads only the mutations' lengths. A snapshot's rows are not charged, since nothing reads a replica that lacks rows.

**Options.** An overlay that indexes the encoded effects would need no charge. It would be a second implementation of ordered writes with range deletes, on the path of every read.

**Wrong guess.** Blind writes were expected to show it, but they never read the overlay.

**Result.** The same run left 135 MiB live, and committed about four times as many writes of both kinds, although on a less busy machine.

**Cost.** At the smallest heap a leader has about 250,000 mutations uncommitted, and a replica as many unwritten, before further ones wait. From a heap of 5 GiB it is 3 million.

**Tests.** `WriteMemoryScenarioTest.leaderCountsItsTailsAtTheirDecodedSize` and `leaderCountsUnwrittenEffectsAtTheirDecodedSize`.
