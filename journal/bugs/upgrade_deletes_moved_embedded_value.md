# upgrade_deletes_moved_embedded_value

Also `upgrade_deletes_indirectly_referenced_values`, and the restore's part of `embedded_reference_retains_chunks`.

**Found by** an independent model testing the upgrade from 0.5.0.

**How it showed.** Rows that had an attachment's reference inside a larger value were moved during their group's first count, and all their attachments were deleted. So were those whose reference was inside another streamed value.

**Cause.** The first count searched the rows for embedded references with a cursor, and deleted what it had not found. A search cannot be complete: rows move, and a reference may be in a chunk, a message, a key, another group, or compressed.

**Fix.** Nothing depends on the search any more, [except a leader of 0.6.0](rolling_upgrade_deletes_embedded_value.md). The first count of rows from 0.5.0 or earlier retains every value that no row has as its whole value, and deletes none. `kopra group release-values`, which is a delete of `StreamedValue.RETENTION_KEYS`,
removes the retention rows and starts an ordinary count, in one entry of constant size.

Two rules keep that from retaining what is known to be deleted:
- A restore retains only if the backup's group had not finished its first count. 0.6.0 searched after every restore, and so kept for ever the values that a change log mentioned.
- During a first count, a write reads the rows that it replaces, and marks the values of whole references as released. Otherwise the deletion of a message, as a group's first write after the upgrade, would have retained its attachment.
  An entry reads at most 16 MiB and marks 10,000 values; the others are retained.

A group with only retained values now stays in `VALUES_INDEXED`. In `VALUES_ABSENT`, a range delete to the end of the group removed their chunks.

**Rejected.** Searching each put and the chunks too, as the report suggests. It closes two holes of an unbounded number.

**Not repaired.** Chunks that 0.6.0 has deleted exist only in backups. A leader of 0.6.0 still deletes them until it is upgraded.

**Cost.** Attachments whose rows a program of 0.5.0 deleted with `deleteRow` stay until the operator releases them, as they did in 0.5.0. Each first attach reads one more row. No format changes: 0.6.0 takes a released mark for a retention.

**Tests.** `StreamedValuesTest.keepsEachUnreferencedValueOfFormat6UntilItsRelease`, `restoreOfACountedGroupRetainsNoValue`, and the model test, which now has retained values and releases, and still demands exactly the model's chunks.
