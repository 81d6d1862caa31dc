# copy_after_restore_shares_wrong_message

**Found by** an independent model testing the mail server.

**How it showed.** After a restore, a session's `UID COPY 2` to another user's folder copied a newer, confidential message that had the same UID.

**Cause.** `AccountTransfer` read the source by the folder's id alone. No procedure call on the source checked the UIDVALIDITY before the copy.

**Fix.** It first checks the source's row against the reference, with the rule of the procedure. Later reads of the command already fail if the reset token changes.

**Other places.** A deleted or renamed source gives `BYE` too. FETCH and SEARCH synchronize first.

**Cost.** One read, often from the cache.

**Test.** `AclTest.transferFromAFolderWithANewUidValidityEndsTheSession`.
