# table_rows_share_key

Also `invalid_unicode_gives_false_duplicate_key`.

**Found by** an independent model testing the clients, from a lead of an earlier one.

**How it showed.** Puts with the primary keys `Ann?`, `Ann\uD83D` and `Ann\uD83E` all committed, and left one row. So did `Müller` and `Möller` as Latin-1 bytes in a proto2 string.

**Cause.** The key came from the encoded row. Protobuf encodes an unpaired surrogate as `?`, and decodes invalid UTF-8 as U+FFFD.

**Fix.** A put throws, and names the field, unless each text of the primary key and of the declared unique indexes is valid Unicode. The first fix covered only the primary key, so two such values still gave a false `DUPLICATE_KEY`.

**Not covered.** Other indexes take what the encoder made of the text, which is also what the row stores. Deletes check nothing, so a stored row stays deletable.

**Cost.** A second pass over the row for each text field of those keys. A stored row with such a key can be read and deleted, and put again only with a valid one.

**Test.** `TableTest.primaryKeyThatIsNotUnicodeIsRefused` and `uniqueValueThatIsNotUnicodeIsRefused`.
