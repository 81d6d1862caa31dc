# One malformed message broke a folder's FETCH

**Symptom.** Any sender could deliver a message with thousands of nested parts. `FETCH 1:* BODYSTRUCTURE` then ended the session at it, each time. A multipart with no part gave a response outside RFC 3501's grammar.
A folder name such as `#user.a@b@c.INBOX` ended the session in 8 of the 13 commands that were tried.

**Cause.** James's MIME parser and encoder are recursive and have no limit of depth. Its `Username.from` throws `IllegalArgumentException`, which most of its processors do not catch.

**Fix.** `MimeStructures` describes parts below 50 levels, and a message that overflows the parser's stack, as `application/octet-stream`, and gives an empty multipart one empty text part.
A second pass that measures the depth first would avoid the overflow, but would read every multipart message twice. `CommandExecutor` answers `NO` to the exception unless the command has committed.

`ImapTest` has both cases.
