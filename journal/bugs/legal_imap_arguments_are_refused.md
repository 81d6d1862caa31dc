# legal_imap_arguments_are_refused, search_refuses_quoted_dates, search_min_max_returns_wrong_modseq

**Found by** independent models testing the mail server against the RFCs.

**How it showed.** A quoted date, `(LARGER 10)`, a quoted quota root and empty rights got BAD. `UID FETCH 1,3000000000` dropped UID 1. `CREATE R&D` and `SETACL F "" lr` closed the connection.
`SEARCH RETURN (MIN)` reported the MODSEQ of all matches.

**Cause.** James's tokenizer and parsers cover a part of the grammar, and throw unchecked exceptions for some bad input.

**Fix.** `RequestReader` replaces the tokens, for all commands: numbers, dates, sets, strings and folder names. `CommandParsers` replaces the parsers with other gaps, and turns an unchecked exception into BAD.
`SearchModSeqs` reads the MODSEQ of the returned messages.

**Other places,** from reading James's parsers:
- `OLD` consumed the character after it, and `SEARCH 9:*` omitted the last message.
- A quoted string lost a character that spanned 64 bytes. Strings without a charset were ASCII, which refused a UTF-8 password or METADATA value.
- METADATA took no quoted entry name, and no options before the folder. ID took no literal, and 8 KiB where RFC 2971 allows 31.
- `$` was accepted without SEARCHRES, and mixed up UIDs and sequence numbers. It now gets BAD.
- `SUBSCRIBE #user` closed the connection, and GETMETADATA sent a response without an entry, which the grammar forbids.
- SEARCH now decodes GB2312, EUC-KR, Shift JIS and Latin-1 as the supersets that mail programs send under those names.

**Not changed.** James's type for an entry's name takes only letters and digits. An older server would fail on a folder that stores another name.

**Cost.** None.

**Test.** `ResponseTest`.
