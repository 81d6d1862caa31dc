# truncated_users_file_bounces_mail

**Found by** a model that fixed the reload of the users file.

**How it showed.** A server that started on a half-written file, or kept one for a minute, answered 550 for the missing users. The mail transfer agent then bounced their mail.

**Cause.** A file that ends at a line's end is byte for byte the file from which those users were removed.

**Fix.** The store tells what the file cannot. An unlisted address that has an account gets 451, however old the file is.

**Rejected.**
- An end marker. Every existing file lacks it, so either all unknown addresses are deferred, or a file without it is trusted as before.
- A longer wait after a change, or a wait after the start. It only moves the limit.

**Still open.** A user who has had no login or delivery exists only in the missing lines. The server's inputs then equal those for an address that never existed, which must get 550.

**Cost.** Mail to a removed user is deferred until the agent gives up, unless the operator deletes the group. An unlisted address, also `alice+detail`, costs a read.

**Other places.** `{PLAIN}at:12:30` was read as the password `at` with a UID and GID, so `at` logged in. Fields are now ignored only if they reach the home directory.

**Test.** `LmtpTest.defersMailToAnAccountThatTheUsersFileLacksAtTheStart`, `UsersFileTest.keepsTheNumbersAfterAPlainPasswordsColons`, and for the rest `LmtpTest.defersMailToAUserWithoutAnAccountWhomATruncatedFileLacks`.
