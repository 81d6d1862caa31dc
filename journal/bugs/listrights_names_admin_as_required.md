# listrights_names_admin_as_required

**Found by** an independent model testing the mail server.

**How it showed.** LISTRIGHTS named `a` as the right that every user always has.

**Cause.** RFC 4314 puts the required rights first, and James puts them last.

**Fix.** `KopraRightManager` moves them to the front, and recognizes the owner's address in any case.

**Cost.** None.

**Test.** `SharedFolderTest.listRightsBeginsWithTheRequiredRights`.
