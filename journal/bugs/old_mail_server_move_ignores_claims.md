# old_mail_server_move_ignores_claims

**Found by** an independent model testing the mail server.

**How it showed.** All nodes ran 0.7.0. Between the copy and the deletion of a MOVE between accounts on a mail server of 0.6.0, a new server moved the message, which left two copies, or stored a keyword, which the copy lacked. No message was lost.

**Cause.** This is `concurrent_moves_duplicate_shared_mail` of release 0.6.0. Its server appends and then expunges without a claim. Until the expunge, the source's node sees only reads, as of a FETCH, so neither a node nor a new server can detect the MOVE.

**Fix.** None is possible in this release. The bug ends with the upgrade of the last mail server, as the manual and the changelog's upgrade steps say.

**Test.** None, because the bug is in the code of 0.6.0. With two servers of 0.7.0, the finder's scenario passes.
