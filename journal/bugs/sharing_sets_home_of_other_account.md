# sharing_sets_home_of_other_account

**Found by** an independent model testing the mail server on several sites.

**How it showed.** A SETACL for a user who had never logged in gave that user's account the sharer's home.

**Cause.** The grant's row is in the grantee's group, and a group's first write chooses its home.

**Fix.** The first login or delivery already reads the account's row. If that is absent and a grant exists, it sets the group's placement to its own site.

**Rejected.** A separate group for grants, which would add a read at another home to each LIST.

**Not repaired.** Accounts that exist keep their home, which may be an operator's choice.

**Cost.** One commit at such an account's creation.

**Test.** `CommandFailureTest.firstLoginSetsTheHomeOfAGroupThatAGrantHasCreated`.
