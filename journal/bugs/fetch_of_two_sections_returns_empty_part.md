# Wrong sections, structures and envelopes

This covers fetch_of_two_sections_returns_empty_part, fetch_returns_empty_second_section, forwarded_message_parts_are_empty, part_numbers_of_forwarded_message_are_wrong,
header_fields_ignores_quoted_names, part_header_omits_empty_line, attachment_names_lose_non_ascii, encoded_message_part_has_decoded_size, envelope_misstates_addresses and mime_part_fetch_is_unbounded.

**Found by** independent models testing the mail server, by hand and with random MIME trees.

**How it showed.** `BODY[1.MIME] BODY[1]` returned an empty part, as did the parts of a forwarded message. Part headers lost their folding, 8-bit bytes and empty line. `HEADER.FIELDS ("From")` returned nothing.
BODYSTRUCTURE gave the decoded size of a Base64 message, and turned `++` in an RFC 2231 name into spaces. ENVELOPE kept quotes and invented hosts. Each FETCH of a part held the part in the heap.

**Cause.** James parses a message into values and builds each answer from them again, with one walk for the structure and another for each section. The two walks number parts differently.

**Fix.** An answer is a range of the stored bytes. `MimeParser` finds all offsets in one pass, and both BODYSTRUCTURE and the sections use that tree. `FetchWriter` streams each range.
Parameters keep their encoding; only continuations are joined, as RFC 2231 asks. `EnvelopeAddress` accepts the fields that scripts send. `FetchParser` reads field names as strings.

**Rejected.**
- More corrections around James's results. The two classes that did so covered only a message's own header, and could not bound the heap.
- Mime4j's token stream. It reports no offsets, and it buffers, so counting its input gives none either.

**Other places.** A modifier after a lone item, and a modifier in lower case, got BAD. A Latin-1 subject was labelled UTF-8. A STORE or FETCH could use a keyword before the FLAGS response that declares it.
A test timed out under load because James reads a message without CRLF byte by byte, and `Spool` made a system call for each. Its stream is now buffered.

**Cost.** About 900 lines of own code. The BODYSTRUCTURE of a text message of over 768 KiB now reads it, to count its lines. A structure has at most 10,000 parts, and a field 256 KiB.

**Test.** `MimeTreeTest`, `FetchWriterTest` and `ResponseTest.reportsTheAddressesOfAField`. On 0.6.0, both seeds of the first fail at a section.
