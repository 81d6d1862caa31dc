# rename_to_inbox_with_delimiter_hides_mail

**Found by** an independent model testing the mail server.

**How it showed.** `RENAME Imported Inbox.` answered OK. Every command took the new name for INBOX, so none reached the mail.

**Cause.** The test for INBOX ran before the trailing delimiter was removed.

**Fix.** `AccountUpdate.claimName`, through which every name passes, refuses any other spelling of INBOX. `FolderCommands` serves every RENAME, and converts the name too, for nodes of 0.6.0.
The account's next LIST renames a stored folder of that kind to `Inbox-ID`.

**Cost.** None: LIST has already read the rows.

**Test.** `FolderIdentityTest.refusesARenameToAnySpellingOfInbox` and `listRenamesAStoredAliasOfInbox`.
