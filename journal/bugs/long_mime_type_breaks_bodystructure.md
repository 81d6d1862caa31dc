# long_mime_type_breaks_bodystructure

A bug of the new bound on a message's stored MIME properties, which no release has.

**Found by** an independent model that read the mail server's fixes.

**How it showed.** A subtype of 70,000 letters gave a BODYSTRUCTURE with `NIL` as its subtype, and such a type one with a negative line count.

**Cause.** Each property beyond 64 KiB was omitted, also those that every structure needs.

**Fix.** The type and the subtype are cut to 1,024 characters, and always stored.

**Cost.** None.

**Test.** `LmtpTest.keepsTheMediaTypeOfAMessageWhoseSubtypeExceedsARow`.
