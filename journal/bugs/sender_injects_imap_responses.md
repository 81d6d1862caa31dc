# sender_injects_imap_responses, attachment_name_injects_imap_responses, quoted_transfer_encoding_breaks_bodystructure, bodystructure_loses_attachment_names

**Found by** two independent models testing the mail server.

**How it showed.** An encoded CRLF in a name put `* 1 EXPUNGE` on a line of its own in the recipient's session. A quote in a transfer encoding gave `""7BIT""`. `Größe.pdf` became `Gr??e.pdf`.

**Cause.** James's composer copies control characters into a quoted string, writes `?` above ASCII, and escapes nothing in `quoteUpperCaseAscii`.

**Fix.** `ResponseComposer` encodes every string: quoted if it is printable ASCII, or else as a literal in UTF-8. Atoms and status texts lose their control characters.
`MimeStructures` omits a parameter without a value, and encodes the others again by RFC 2231 where needed. That also fixes the BODYSTRUCTURE of `attachment_names_lose_non_ascii`.

**Rejected.** Removing a NUL. The type `text<NUL>` would become `TEXT`, without the line count that the grammar then requires. It becomes `?`.

**Other places.** A keyword cannot be quoted, and a grantee could store one with a quote, which broke every SELECT of the owner. STORE and APPEND refuse it, and responses omit a stored one. METADATA values, ACL identifiers and status texts use the composer.

**Cost.** None.

**Test.** `ResponseEncodingTest`, with seeded random headers and names. `TestClient` parses every response of every test with `ResponseParser`.
