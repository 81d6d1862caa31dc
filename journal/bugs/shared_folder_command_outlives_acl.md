# shared_folder_command_outlives_acl, create_ignores_acknowledged_acl

**Found by** a model that listed the known bugs, and an independent model testing the mail server.

**How it showed.** A grantee's command that overlapped an acknowledged revocation still committed. A CREATE did not inherit an ACL that another session had set.
A user with only `lri` stored `\Deleted` and keywords, and one with only `l` read a folder's size from `LIST ... RETURN (STATUS (SIZE))`.

**Cause.** The server read the ACL before the commit, or took it from its cache. The procedure knew nothing of rights.

**Fix.** `AccountGroup` puts the caller in `AccountCall.grantee`, and the procedure derives the required rights from the action. SETACL and SETMETADATA check them in their transactions. `Acls` and `FolderRights` are the one implementation, also behind James's checks.
The procedure omits the flags that the caller may not set, and copies the parent's ACL when it creates a folder. Such a folder has no `Grant` row, so LIST scans the folders of each owner that has one.
A transfer between accounts checks each side in that side's commit. For the deletion of a MOVE's originals, [that is its claim](revocation_during_move_leaves_both_copies.md).

**Rejected.**
- The expected ACL in each reference. Any unrelated SETACL would have refused the command.
- Dropping the server's own check. A node of 0.6.0 ignores `grantee`.

**Not covered.** A read that has begun returns its messages although a revocation overlaps it, which equals the order read, then revocation. A FETCH of many messages can take long.

**Cost.** A grantee's LIST reads all folder rows of each owner, in one scan instead of one get for each shared folder. Nodes must be upgraded before mail servers.

**Test.** `AclTest`: `commitRefusesACommandThatOverlapsARevocation` revokes between the read and the commit of 11 commands.
