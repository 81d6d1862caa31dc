# A restore of small rows exhausted every node's heap

## How it showed

Found by an independent model testing backups. `restore --all` of 300 groups with 20,000 rows of 12 bytes ended all three nodes, because
each dead node's task went to the next site.

## Cause

A group was charged by its encoded size, against a constant budget, while it held up to 25,000 decoded rows.

## Fix

Before it is read, a group reserves the heap of one decoded batch and its chunk list, from an eighth of the heap. An index does not count
transaction rows, marks or messages, so the estimate assumes one for each 32 bytes. A group above the budget runs alone.

With 1,200 such groups and `--node-memory 768`, the restore finished in 36 s. Of a heap of 331 MiB, at most 234 were in use after a young
collection, and 74 after a full one.

## Other places

`verify`, on the nodes and in the command, and the check of reused packs use the same budget. A task still moves on after two nodes have
died, since a majority of five sites survives that.

## Cost

Fewer large groups are in progress on a small heap: a group of 2 MiB or more reserves 11 MB.

## Tests

`TaskExecutorTest`.
