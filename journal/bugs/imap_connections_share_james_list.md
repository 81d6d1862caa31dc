# imap_connections_share_james_list

**Found by** the model that fixed the mail server, from one failure of `CommandFailureTest`: a connection closed before its greeting.

**How it showed.** On real processes, a server retained 3,193 closed connections out of 3,201, and an ENABLE beside new connections got `NO`. The leak needs no login.

**Cause.** Each connection has its own James processors, and James's `EnableProcessor` adds two of them to a static `ArrayList`, without a lock. The list never shrank, and concurrent additions could throw. ENABLE iterated over it, and so read the selected folder through another connection's `SessionAccounts`.

**Fix.** `ImapConnection` creates the processors under a lock, and then clears the list. That takes reflection, because James has no method for it. `CommandExecutor` runs ENABLE itself.

**Cost.** New connections create their processors one at a time. An upgrade of James must keep the field's name, or every connection fails, as does every test of the server.

**Test.** `ConnectionIsolationTest.jamesRetainsNoProcessorOfAConnection`. The other test of that class checks the new ENABLE, and also passed before the fix.
