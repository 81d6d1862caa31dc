# permanent_flags_ignore_acl

**Found by** an independent model testing the mail server.

**How it showed.** SELECT of a shared folder listed every flag in `PERMANENTFLAGS`, also those that the user may not set (RFC 4314, 5.1.1). So did EXAMINE.

**Cause.** James computes the list without the ACL, and adds all system flags if keywords are allowed.

**Fix.** `PermanentFlags` replaces that response.

**Cost.** None.

**Test.** `AclTest.permanentFlagsReflectTheRights`.
