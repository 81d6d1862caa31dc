# restored_partial_upload_attaches

**Found by** an independent model testing streamed values.

**Symptom.** A backup was taken in the middle of an upload, and restored. `attachValue` then committed a value with half its chunks, and deleted
the previous one.

**Cause.** `attachValue` checked only the marker, which is written before the first chunk and never changes.

**Fix.** Each chunk's write adds its size to a counter row, and `attachValue` requires the counter to equal the value's size. Reading the chunks
instead would take 100 MiB, since no scan omits values. Keeping the count in the marker would break the conditions of released clients, and a
row under the chunks' prefix their downloads.

An upload of a 0.2.0 client has no counter. That client sends a chunk only after the fourth before it has committed, so a backup has all chunks if
it has the last four, and `attachValue` reads those.

**Other places.** A restore during the upload leaves a gap, which the counter shows; `uploadValue` returns, and the attach is refused. A replayed
procedure call and `node recover` meet the same check. Not covered: a gap in an upload by a 0.2.0 client, and an attach that runs in such a
client, which also leaves the counter row behind.

**Cost.** One counter update for each chunk of 512 KiB, and one more read in an attach.

**Tests.** `BackupRestoreTest.refusesToAttachAnUploadFromWhichARestoreRemovedChunks`,
`BufferedTransactionTest.refusesToAttachAnUncountedUploadThatLacksOneOfItsLastChunks`.
