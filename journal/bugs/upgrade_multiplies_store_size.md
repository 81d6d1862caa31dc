# upgrade_multiplies_store_size

**Found by** an independent model testing the upgrade from 0.5.0.

**How it showed.** 117 MiB of similar calendar events became 470 MiB within days of the upgrade. The conversion went on into the reserve, and every put got `DISK_FULL` for good.

**Cause.** 0.5.0 compressed about seven such values in one leaf. The sweep moved each into a record of its own, by size alone, whatever the free space.

**Fix.** Before a leaf's large values leave it, `ValueWriter.shouldConvertLeaf` compresses them together and apart. They stay if the difference exceeds an eighth of the leaf's stored size.
No leaf is converted while the disk counts as full, or while the free space is below twice what that eighth could add to all page files. The sweep then moves a legacy leaf as it is, so the erasure goes on.
Both rules hold for every rewrite of a leaf, also by a delete.

**Not repaired.** Leaves that 0.6.0 has converted stay converted. New similar values are still compressed one by one; a shared dictionary would be a new format.

**Cost.** A leaf that keeps its values is rewritten whole, as in 0.5.0, and each rewrite compresses them twice more. No format changes: a leaf could always contain values of any size.

**Test.** `LeafConversionTest`.
