# table_rows_share_key

**Found by** an independent model testing the clients, from a lead of an earlier one.

**How it showed.** Puts with the primary keys `Ann?`, `Ann\uD83D` and `Ann\uD83E` all committed, and left one row. So did `Müller` and `Möller` as Latin-1 bytes in a proto2 string.

**Cause.** The key came from the encoded row. Protobuf encodes an unpaired surrogate as `?`, and decodes invalid UTF-8 as U+FFFD.

**Fix.** A text field of the primary key is read from the message itself, so the tuple encoder's check sees it, and its bytes must be valid UTF-8. Otherwise the put throws, and names the cause.

**Not covered.** Index values are still taken from the encoded row, because a row that is already stored must stay deletable. Two such values can give a false `DUPLICATE_KEY`, which loses nothing.

**Cost.** A second pass over the row for each text field of its key. A stored row with such a key can be read and deleted, and put again only with a valid one.

**Test.** `TableTest.primaryKeyThatIsNotUnicodeIsRefused`.
