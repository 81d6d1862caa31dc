# client_never_loads_renewed_certificate

**Found by** an independent model testing certificates.

**Symptom.** A renewed certificate was installed unreadable, and corrected with `chmod`. The client never loaded it.

**Cause.** `ChannelFactory` recorded the files' modification times before it had loaded them, and `chmod` changes none.

**Fix.** It records them afterwards, and logs a repeated warning once. The node already did so.

**Cost.** While the files are invalid, each connection attempt reads them.

**Test.** `AccessControlTest.clientLoadsFilesThatWereUnreadableWhenTheyChanged`.
