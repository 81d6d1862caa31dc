# pool_admits_one_item_more

Narrowed, and still open. **Found by** the design of the [memory pool](../memory-pool.md#what-it-bounds).

**How it showed.** Each of five sites led three streams of writes of 15 MB for 45 s, over links of 10 MB/s. Each cell is one run, on a busy machine.

| `--node-memory` | Before | Frames keep the pool's limit | The budget follows the heap |
|---|---|---|---|
| 768 | No exit; 82 commits | | Unchanged code |
| 512 | Three nodes ran out of heap | Two did | No exit; 72 commits |
| 384, the minimum | Three did | | Two did |

**Cause at 512 MiB.** The pool's unit was at least 40 MiB, so the pool had 200 MiB of a heap of 222.

**Fix.** Below a heap of 320 MiB, the unit is an eighth of the heap. A run with a tenth also had no exit at 512 MiB.

**Failed attempt.** Refusing a frame that would overdraw the pool did not prevent the exits. An accept shares its bytes with its tail, so dropping the frame frees little.

**What remains.** Every account admits one item, or a stage could wait for memory that only it can free. At 384 MiB the heap holds about eleven items of 15 MB, and the pool has 18 accounts.
Only one reservation for an entry's whole path through a node would bound that.

**Cost.** A node with a heap below 320 MiB refuses requests sooner.

**Tests.** `MemoryPoolTest.leavesAQuarterOfASmallHeapFree`, and the expected failure `UnsentFramesTest.framesDoNotOverdrawThePool`.
