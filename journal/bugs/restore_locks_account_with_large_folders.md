# A restore locked an account with large folder rows

**Symptom.** An IMAP account had 300 folders of 500 long keywords, within the documented limits. After a restore, every login and delivery failed, so its user could not delete a folder either.

**Cause.** The first action after a reset rewrites every folder's row with a new UIDVALIDITY. Those rows exceeded the 16 MiB of a transaction.

**Fix.** The account row counts the bytes of all folders' names, keywords and ACLs, and an action that would exceed 4 MiB is refused. The alternative, deriving a folder's value from the account's on each read,
needs no limit, but adds the account row to every read of a folder. The first fix missed SETACL, which writes a folder's row outside an action. `UidValidityTest` has both cases.
