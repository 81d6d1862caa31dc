# COPYUID, MODIFIED and UNCHANGEDSINCE are wrong in shared folders

**Promise.** COPYUID maps the copied UIDs to their copies (RFC 4315), and a conditional STORE is atomic (RFC 7162).

**Seen** on a running cluster and server, in another account's folder with the UIDs 3, 4, 6 and 7:

| Command | Response | Expected |
|---|---|---|
| `COPY 1:3` | `COPYUID 1:3 1:3` | `3:4,6 1:3` |
| `UID COPY 1:6` | `COPYUID 1:6 4:6` | `3:4,6 4:6` |
| `UID STORE 3 (UNCHANGEDSINCE 1)` | `MODIFIED 0 3` | `MODIFIED 3` |
| Four concurrent STOREs with one `UNCHANGEDSINCE`, 20 times | 79 succeed | 20 |

**Cause.** `MessageCommands` served only the user's own account. Other commands went to James's processors, for their ACL checks.
Those echo the command's set, and compare the MODSEQ in a read before the commit.

**Fix.** `MessageCommands` serves every folder. `FolderRights` checks the ACL, and `AccountTransfer` copies between accounts, and deletes its copies if one fails.
The ACL was a current read before the commit, so a command that overlapped a revocation could still succeed: see `shared_folder_command_outlives_acl.md`.

**Test.** `SharedFolderTest`.
