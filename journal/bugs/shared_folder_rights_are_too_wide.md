# shared_folder_rights_are_too_wide

**Found by** an independent model testing the mail server.

**How it showed.** A user of another domain got the quota of an account that had a folder for `anyone`. The right `r` without `l` allowed GETMETADATA and SETMETADATA.

**Cause.** A folder's name cannot refer to another domain, but a quota root can, and `anyone` matched every user. James checks only `r` for METADATA, where RFC 5464 also requires `l`.

**Fix.** `KopraRightManager` gives a user of another domain no rights. METADATA needs `l` and `r`, and GETMETADATA answers alike for an absent folder and one without `l`.

**Cost.** A grantee with `r` alone loses METADATA.

**Test.** `SharedFolderTest.anyoneExcludesOtherDomains` and `metadataRequiresTheLookupRight`.
