# oneof_merge_keeps_index_entry

**Found by** the model that fixed [merged_unknown_field_breaks_index](merged_unknown_field_breaks_index.md), by reading.

**How it showed.** A program whose row class lacked a `oneof` merged another member into a row. A query of the index on the earlier member still returned the row, without that member.

**Cause.** The stored row has both members. Writers index its bytes, and a parser that knows the `oneof` keeps only the last.

**Fix.** A query of an index on a member of a `oneof` parses each entry's row with its own class, and skips the entry if the value is gone. The limit counts the remaining entries. This also covers rows that earlier releases have written.

**Rejected,** by reasoning.
- Storing the members in the index's definition. Libraries of 0.6.0 would take that for another definition, and a `oneof` can gain members later.
- Deleting the entry, also in `deleteStaleEntries`. A program that lacks the later member still reads the earlier one, and a writer that sets it again would not restore the entry.

**`replaced_oneof_member_keeps_unique_value`.** The entry also held its value in a unique index, so another row got `DUPLICATE_KEY`. Now a writer that knows the `oneof` first parses the row with that entry.
If the member is gone, it stores that row encoded again, with all its entries, in the same transaction. That costs one read for each conflict. A later row of the same `putRows` must be compared with the new bytes, or it would keep a value without an entry.
On three nodes, the second row was refused before, and now commits; a third is refused. For a program that lacks the later member, the refusal is right and stays.
A build rewrites no row, since it would have to maintain the undeclared global indexes with a job's permissions. It stops and names the two keys.

Stored fields and the entries of `createScan` are not checked.

**A regression, and its partial undoing.** At first `iterateEntries` read each row too, and `readRows` read it twice. A tester's procedure of 0.6.0 then passed the limit on reads with no merged row at all
(`oneof_index_query_exceeds_read_limit`), which is worse than the bug. Now only `readRows` checks, with the one read that it needs anyway. `iterateEntries` returns such an entry again (`replaced_oneof_member_keeps_entry`).

**Cost.** `readRows` of such an index encodes each row once more.

**Test.** `OneofIndexTest`.
