# users_file_takes_hash_as_password

**Found by** an independent model that applied public failure reports to the mail server.

**How it showed.** `*`, `!` and the text of a DES hash logged in as passwords. With Dovecot's `{PLAIN}secret:1000:1000::/home/a`, `secret` did not.

**Cause.** Every field without a `{SCHEME}` or `$ID$` prefix was plain text, to the end of its line.

**Fix.** A lock marker gives an account that receives mail and has no password. Each form that may be a hash, or the start of one, is an error. `{PLAIN}` ignores further fields in Dovecot's form.

**Rejected.**
- An error for a lock marker. After a reload, the server would keep the previous users, and so the password that the operator meant to disable.
- Requiring `{PLAIN}` for all plain text. It would break every such file of 0.6.0.

**Other places.** The password of `kopra demo` often has 13 letters and digits, so it now has the prefix.

**Cost.** Some plain passwords need `{PLAIN}` after the upgrade.

**Test.** `UsersFileTest`.
