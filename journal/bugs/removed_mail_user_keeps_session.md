# An IMAP session outlived its user

**Symptom.** A user who was removed from the users file could go on reading mail in an open session.

**Fix.** A connection keeps the address and password field with which it authenticated. It compares them with the file before each command and each
notification of IDLE, which costs one `stat`. A changed password ends the session too: otherwise removing an address and giving it to someone else between two commands would go unnoticed.

**Test.** `RevokedLoginTest`.
