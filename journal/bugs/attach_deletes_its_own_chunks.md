# attach_deletes_its_own_chunks

**Found by** an independent model testing streamed values.

**Symptom.** A draft stored an upload's reference at its future key. `attachValue` for that key committed, and the chunks were gone.

**Cause.** `attachValue` deletes the key's previous value, and `deleteValue` took any row with a reference for the owner of its chunks.

**Fix.** An upload that still has its marker belongs to no row, so `deleteValue` leaves its chunks, and `attachValue` removes the marker last. That also covers a draft at another key that is deleted before the attachment.

**Remains.** After the attachment, a copy of the reference cannot be told from the attached row, and `deleteValue` of either deletes the chunks. Recording the owner would stop a program from moving a value to another key. docs/api.md says so.

**Cost.** One more get when a streamed value is deleted.

**Test.** `BufferedTransactionTest.attachingAnUploadKeepsItsChunksIfTheKeyHoldsItsReference`.

**Since 0.6.0** the leader [counts references](../streamed-value-references.md), and `StreamedValuesTest` replaces that test.
