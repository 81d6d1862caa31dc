# commands_skip_expunged_message_silently

**Found by** an independent model testing the mail server with two sessions.

**How it showed.** STORE, FETCH and COPY answered a plain OK for a sequence number whose message another session had expunged. A conditional STORE thus looked like a successful claim.

**Cause.** A set became UID intervals, and nothing compared the messages in them with those that the client had named.

**Fix.** COPY and MOVE pass the expected count to the commit, which refuses the call. The EXPUNGE responses precede the `NO [EXPUNGEISSUED]`, so the client's retry works.
FETCH and STORE answer `OK [EXPUNGEISSUED]`, and a conditional STORE lists the message in `[MODIFIED]`. A set of UIDs still ignores absent ones, as RFC 3501 says.

**Rejected.** NO for a STORE or FETCH, which RFC 2180 allows. It has changed the other messages, and NO means no effect here.

**Cost.** None.

**Test.** `ResponseTest.reportsThatAMessageHasBeenExpunged` and `AccountModelTest`.
