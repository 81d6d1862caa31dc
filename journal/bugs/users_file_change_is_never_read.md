# users_file_change_is_never_read, unreadable_users_file_is_never_reread, users_file_edit_bounces_mail

**Found by** two independent models testing the mail server. The last was a known bug.

**How it showed.** A new file that was unreadable for a moment, or had its predecessor's size and time, was never read: a removed user kept access, and a new one's mail bounced. A half-written file bounced mail too.

**Cause.** The version was the size and the modification time, and was recorded before the read. Any valid text counted as complete.

**Fix.** The version includes the file key and the change time, and is recorded after the read. An unlisted address gets 451 unless the file is readable, valid and a minute old. At that age it is read once more, for a write within the resolution of its times.
Until then, mail for a missing account `alice+detail` does not go to `alice`, and a last line without a line end does not replace a plain password by its own start.

**Rejected.** Taking a renamed file as complete at once. Some editors move the old file away, and write a new one in its position.

**Not covered.** A server takes the file at its start as complete, and so does a running one if a writer stalls for a minute. Nothing in the format marks its end.

**Cost.** For a minute after an edit, mail to an unknown address is deferred before it is refused.

**Test.** `UsersFileTest`, and `LmtpTest.defersMailToAnUnlistedAddressWhileTheUsersFileIsRewritten`.
