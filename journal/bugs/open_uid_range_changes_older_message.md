# open_uid_range_changes_older_message

**Found by** an independent model testing the mail server.

**How it showed.** With the UIDs 1 to 3 announced and 4 and 5 delivered, `UID MOVE 4:*` moved 3 and 4, and `UID FETCH 4:* (BODY[])` marked 3 as seen.

**Cause.** `*` was the last announced UID, which reversed the range to `3:4`. The commit applied that to the current rows. FETCH resolved the set once for `\Seen` and again for its response.

**Fix.** A command with such a range synchronizes the folder first. A FETCH with such a range, or a lone `*`, sets `\Seen` only after its one resolution.

**Rejected.** Synchronizing for every `*`. `STORE 1:* +FLAGS (\Deleted)` would then delete mail that its client has never been told of. So `1:*` is exempt in an empty folder too.

**Cost.** One more round trip for those commands.

**Test.** `FolderIdentityTest.openRangeStartsAtTheNewMessages`.
