# old_backup_with_broadcasts_refused

**Found by** an independent model testing upgrades.

**Symptom.** `verify` accepted a file of 0.1.0 in which a calendar had invitations queued, and `restore --all` called it damaged: 99,000
receivers, above the limit of 20,000.

**Cause.** A chunk of format 1 is a page of rows with any number of receivers, and was converted to exactly one commit. `verify` converted no
group, so it checked none.

**Fix.** The conversion splits a chunk at 10,000 receivers, and `verify` converts and checks every group, as a restore does.

**Other places.** The restore into the file's own cluster verifies the same chunks. The conversion also queued a message for receivers that had
acknowledged it. It now keeps a receiver that has a delivery row, or is in the file. Filtering by delivery rows alone, as 0.1.0 did, loses the
effect at a receiver that was copied before it acknowledged; its mark in the file decides that exactly.

**Cost.** A third pass over the file, and `verify` needs temporary space for the converted copy.

**Test.** `BackupFormatTest.splitsBroadcastsAndOmitsTheAcknowledgedReceiversThatTheFileLacks`.
