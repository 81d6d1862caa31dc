# long_keys_overflow_tree_level

**Found by** an independent model testing the store with keys at the limit.

**How it showed.** Twelve descending keys of 4,096 bytes in each checkpoint raised the root by one level every second checkpoint. At 2,964 rows all
replicas returned page references as values, and the next fold halted them, again after each restart.

**Cause.** Two faults.
- Three inner entries with keys of 4,070 bytes or more exceed the largest page, and were split into two and one. Nothing merged the page with one child,
  because the merge rule counted bytes. With descending keys the leftmost path stayed full, so the height followed the number of folds.
- A reference stored its level with `(byte)`, and read it back signed. Level 128 became -128, which every reader took for a leaf.

**Fix.**
- `TreeBuilder` splits an inner level only if both parts get two children. Before an unchanged page is shared with the new tree, `canFlushLevels` asks whether
  the pending entries would become a page with one child; if so, `TreeUpdate` adds that page's children instead. That also covers the single children that
  deletes used to leave with short keys. The height is at most log2 of the leaves, plus one.
- The stored level is unsigned, with 255 for a delta, which is the same byte as before. So a tree of level 128 or more that 0.2.0 wrote reads correctly as it is.
  Encoding any other level throws.
- A tree that is higher than its row count allows gets new inner pages in its next fold. Its leaves are shared.
- When 0.2.0 deleted such a tree it freed only the root, and the leaked pages later failed cleaning with "Wrong live size". If a victim keeps live bytes, `LeakedPages` now walks every
  tree, without using the summary, and frees the rest only if each reachable page has moved. A page that cleaning has really missed still stops the node.

**Rejected.**
- Two children for the last page of a level too. It would have to borrow from a left sibling that this checkpoint has just written, and cannot read yet.
  Such a page is harmless: nothing can be added to its right without rewriting it, and the root's first subtree alone bounds the height.
- Treating a level below -1 as damage, as the report suggested. All replicas have the same tree, so all would have set their data aside.
- Shortest separators. They help with most keys, but not with those that differ only at the end.

**Other narrowing casts in stored formats.**

| Field | Bound | Now |
|---|---|---|
| A page's entry count and offsets | 48 KiB for a delta, 12 KiB and one key otherwise | Were checked |
| A reference's row count | Saturates, by design | |
| A page file's number | 2^31 files | `Math.incrementExact` |
| Offsets and sizes in a page file | 64 MiB and one page | `int` throughout |
| A WAL frame's length | 1 GiB | Was checked |
| The shard and the id's length in a group key, the receiver's length in an outbox key | 8,192 and 256, validated at the API | `StoreKeys.checkShort` |
| Key lengths in a memtable, and lengths in the cache of roots | 16 KiB, and 105 bytes | Checked |
| `RowArray` offsets, `HeaderCache` lengths | 16 KiB and 128 bytes, tested just before the cast | In memory only; unchanged |

**Cost.** A fold sometimes rewrites one more inner page for each level. An inner page with the longest keys may have 12.4 KiB. No format change.

**Checked on real processes.** The cluster that 0.2.0 had left in its crash loop started, returned all 3,000 rows, and completed `erase-deleted`.

**Test.** `TreeShapeTest` checks the children of every inner page after each checkpoint, and opens trees of level 127, 128 and 130.
