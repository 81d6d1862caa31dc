# The documented way out of a stalled recovery was refused

**Found by** an independent model testing `node recover`.

**How it showed.** A survivor failed for good during a recovery. The manual said to replace it, but `node replace` was refused for lack of a majority, or timed out if that survivor executed the recovery.
A repeat of `node recover` claimed that every shard had a majority, and its warning said that positions are used again.

**Cause.** The manual was wrong. A recovery copies from every survivor, because each may hold the only copy of a commit. And the command's check counted only the shards that the named members still held.

**Fix.** `node replace` and `node decommission` refuse such a survivor at once, and name `node recover`, as the manual now does. A repeat of `node recover` changes nothing and succeeds, so `--wait` can be resumed. The warning says that positions jump.

Letting `node replace` give the survivor up was rejected. It would lose commits with no `--accept-data-loss`, also if the node is only down.

**Cost.** None. **Test.** `UnfinishedRecoveryTest`.
