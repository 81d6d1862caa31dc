# A login during an outage looked like a wrong password

**Symptom.** With the account unavailable, LOGIN got a `NO` with no response code, so `mbsync` reported bad credentials. The session was authenticated nevertheless. The two-step form of AUTHENTICATE closed the connection.

**Cause.** James marks the session as authenticated and then reads the INBOX. Commands before authentication bypassed the code that names a failure's cause.

**Fix.** `LoginResponder` answers `NO [UNAVAILABLE]` and resets the session, in both forms. `ImapTest` has the case.
