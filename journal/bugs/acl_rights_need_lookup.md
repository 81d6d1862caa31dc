# acl_rights_need_lookup

**Found by** an independent model testing the mail server.

**How it showed.** On real processes, a grantee with `r`, `i` or `a` and without `l` got `NO` for EXAMINE, STATUS, APPEND, MYRIGHTS and GETACL.

**Cause.** James checks `l` before every command on a folder. RFC 4314 requires it only for LIST.

**Fix.** `KopraRightManager` passes that check for any of `lrikxa`, the rights with which MYRIGHTS reveals a folder. Each command still checks its own right. LIST and METADATA check `l` themselves.

**Cost.** An entry from which the owner removed only `l` now grants its other rights. The changelog has the upgrade step.

**Test.** `SharedFolderTest.rightAppliesWithoutTheLookupRight` and `insertRightAloneAllowsAnAppendAndNoRead`.
