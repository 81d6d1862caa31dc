# rename_inbox_detaches_sessions, rename_inbox_at_folder_limit_locks_account

**Found by** an independent model testing the mail server.

**How it showed.** After `RENAME INBOX Archive`, another session got no new mail, and its EXPUNGE emptied the archive. At 10,000 folders the command answered NO, but left the account without an INBOX, so every login and delivery failed.

**Cause.** James renamed INBOX's row, and created another INBOX in a second commit. A session named its folder only by id and UIDVALIDITY, which a rename keeps.

**Fix.** `RENAME INBOX` is a MOVE of all messages whose first commit creates the target, as RFC 3501 describes it. INBOX keeps its id, UIDVALIDITY and ACL, and its sessions get EXPUNGE responses.
Every `FolderReference` has the folder's path, so a session whose folder another one renames gets `BYE`. It follows its own RENAME. The creation of INBOX is exempt from both folder limits, which unlocks an account that 0.6.0 has left without one.

**Rejected.**
- A rename with a new UIDVALIDITY and a new INBOX in one commit. It ends every session on INBOX, and the grantees' rows would name the archive.
- An ordinary CREATE of the target, which was the first version. Below a shared folder, it inherited that ACL, and so shared INBOX's mail. The target gets INBOX's ACL.
- A new kind of action. A node of 0.6.0 would answer it with success and no change. It refuses the chosen call, because the target's id does not exist.

**Other places.** The same loss needed no INBOX: a session emptied `Trash` after another had renamed it to `Keep`. The path in the reference covers that.

**Cost.** `RENAME INBOX` is one commit for each 1,000 messages. A rename ends the other sessions that have the folder selected.

**Test.** `FolderIdentityTest`: `renameOfInbox...`, `createsAnAbsentInboxAtTheFolderLimit`, `renameByAnotherSessionEndsTheSessionOfTheFolder`.
