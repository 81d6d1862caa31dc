# finished_restore_blocks_erasure

**Found by** an independent model testing erasure. `erase-deleted` failed with "an unfinished restore" after finished ones.

It was not fixed by itself. Its script holds since the listings behind backups and erasure [were made complete](group_list_omits_moved_shards.md), which changed `StagedRestores`. It has no regression test of its own.
