# full_temporary_disk_corrupts_message

**Found by** an independent model testing the mail server.

**How it showed.** After a FETCH had failed on a full temporary disk, the session returned other bytes from the offset of the failure on. A MOVE to another account stored them, and deleted the original.

**Cause.** `Spool.write` wrote at the channel's position, which a short write had advanced, while `fileBytes` had stayed. The retry appended the same bytes again.

**Fix.** Each write starts at `fileBytes`, and no read passes it. Independently, a MOVE between accounts reads the original and the stored copy, without a spool, and deletes the original only if their SHA-256 sums are equal.

**Rejected.** A checksum of the uploaded stream. It passes through the same spool, so it would have matched the corrupt copy.

**Other places.** The spools of LMTP and of a literal end their connection at the first failed write.

**Cost.** A MOVE between accounts reads each message three times, not once.

**Test.** `SpoolTest`, and `AclTest.moveKeepsAnOriginalWhoseCopyDiffers`.
