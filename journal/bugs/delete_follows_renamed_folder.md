# delete_follows_renamed_folder

**Found by** an independent model testing the mail server.

**How it showed.** `DELETE Old` of 16,384 messages overlapped `RENAME Old Keep` and `APPEND Keep`. All three answered OK, and Keep was gone.

**Cause.** Only the first batch named the folder by its path.

**Fix.** `Folders.createReference` and `Conversions.createReference` always include the path. The DELETE stops at the rename, with `BYE`, because it is partly done.

**Rejected.** Releasing the name in the first commit. A failure would then leave messages that count toward the quota, and that no command can reach.

**Other places.** A shared folder's DELETE, the later batches of COPY and MOVE, and SETACL use the same references. Only the deletion of a failed command's own copies follows a rename.

**Cost.** None.

**Test.** `FolderIdentityTest.deleteStopsAtARename`.
