# Wrong answers of LIST

This covers list_hides_folders_without_parent, list_omits_folders_without_parent, list_pattern_misses_shared_folder, list_remote_returns_no_folders and list_with_ampersand_ends_session.

**Found by** independent models testing the mail server.

**How it showed.** `LIST "" %` had no level for `Work.Reports` after `DELETE Work`. `LIST "" #user.alice.Team` and `LIST (REMOTE)` found nothing. `LIST R&-D. %` closed the connection.
`RETURN (STATUS ...)` reported zeros for a folder with only the right `l`.

**Cause.** James converts the reference and the pattern to a query on stored paths, with a case for each namespace. It decodes the reference twice, and returns only existing folders.

**Fix.** `ListCommand` formats every name as the user sees it, and matches the patterns against those names. A final `%` also returns each level above an omitted name.
An unreadable folder gets `\Noselect` and no STATUS, as RFC 5819 says. LSUB and XLIST use the same code.

**Rejected.** Creating parents in a RENAME, and refusing the DELETE of a parent. Neither reaches the accounts that already lack one.

**Other places.**
- The model test showed that CREATE skipped a parent which another session had deleted, because it trusted the session's last listing. It was also one commit for each level. It is now one commit that creates the absent ancestors.
- A RENAME could give a child a name of over 200 characters. It is now refused.

**Not changed.** A LIST that can match shared folders fails while an owner is unavailable. Omitting them would make a client delete its copies.

**Cost.** None.

**Test.** `ResponseTest.listsTheMatchingNames`, `listReportsTheStatusOfReadableFoldersOnly`, `refusesARenameThatGivesAChildAnOverlongName` and `AccountModelTest`.
