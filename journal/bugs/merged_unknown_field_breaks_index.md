# merged_unknown_field_breaks_index

**Found by** an independent model testing tables.

**How it showed.** A program with an older row class merged a patch into a row. Both had a message field that it did not know. The row left the index on a field of that message, and a unique index then accepted a duplicate.

**Cause.** Java keeps both occurrences of an unknown field, and Protobuf merges them when it parses. `EncodedRows.collectValues` took only the last one.

**Fix.** It reads the concatenation of a singular message field's occurrences.

**Not covered.** The stored schema does not say which fields share a `oneof`, so a merge that sets another member of one leaves the earlier member indexed; [queries skip that entry](oneof_merge_keeps_index_entry.md). An index that already lacks a row needs `dropIndex` and a new build.

**Cost.** None.

**Test.** `TableTest.indexFollowsTheMergedOccurrencesOfAnUnknownMessageField`.
