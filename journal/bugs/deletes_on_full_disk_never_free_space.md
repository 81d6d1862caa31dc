# deletes_on_full_disk_never_free_space

**Found by** an independent model testing full disks.

**How it showed.** On a full disk, 148,000 scattered deletes and the deletion of half the groups were acknowledged. No space returned, writes stayed refused, and with the default reserve the node could not restart.

**Cause.** A checkpoint is atomic and copy-on-write, and each tombstone may rewrite a leaf of 8 KiB. A memtable of deletes therefore needed more than the free space. Only a checkpoint can free a file, and
that one was retried for good, without cleaning, ahead of all later deletes.

**Fix.** `SpaceBudget` has the rules.
- A memtable is also frozen when its row writes, at one page each, could rewrite a third of the space that is free or garbage. The estimate is capped by the store's size. While a run of batches could exceed
  that, batches are applied singly, in a replay too.
- If a checkpoint would not leave 80 MiB for cleaning, checkpoints that only clean come first. They leave both memtables alone. Their files inherit the victims' age, and an erasure is extended to them.
- An eager fold also applies older deltas, which the estimate cannot see. It gets a limit in bytes, and is repeated without eager folds if it passes that.
- Meanwhile the apply thread waits, so the backlog slows the deletes down.

**What failed.**
- Going on with the active memtable after a checkpoint found no space. A passing shortage then grew a memtable that could never be written. Only a replay does that now, since it cannot wait.
- Stopping that replay at one full memtable. An early freeze had left the other nearly empty, so a node that 0.2.0 restarted on a disk with no space at all did not start. A run on real processes showed it.
- Small checkpoints without eager folds. Tombstones collected in a group's deltas, and one later fold of 512 took the space for cleaning.
- A first test with 1 KiB pages and 64 KiB files. Moving a file's leaves rewrote 5% as many inner pages, as much as its garbage, so cleaning gained nothing. That limit is real; see below.

**Rejected.** Writing a part of a memtable. The store would no longer hold an exact prefix of the batches, on which the shard logs and recovery rely.

**Checked on real processes.** Nodes that 0.2.0 had left stuck, with both reserves, started and resumed writes. Row deletes alone, without a group deletion, also end the refusal.

**Left open, and [fixed later](one_batch_of_deletes_exceeds_free_space.md) without a new format.** A batch is applied atomically. If its deletes touch more leaves than the free space and the garbage can hold, its checkpoint still never fits, and only a larger disk
helps. That takes about 120,000 leaves with the default reserve, which is more than one transaction has, and 15,000 with a reserve of 128 MiB. By reasoning, the same holds if deletes are spread so evenly over a store of more
than a hundred times the reserve that no file gets 1% garbage. Both need deltas of more than one page, so that a checkpoint can store tombstones without folding them. That is a change of the format.

**Cost.** With little space, checkpoints are more frequent and fold tombstones at once. In the script, writes resumed 8 s after the last delete with a reserve of 128 MiB, and 20 s with the default. If another program takes all space,
the store stops after about 2,000 row writes, where it took two memtables before.

**Tests.** `FullDiskTest`, on a directory with a capacity. `GroupStoreCrashTest` now also limits the capacity, so crashes hit the checkpoints that only clean.
