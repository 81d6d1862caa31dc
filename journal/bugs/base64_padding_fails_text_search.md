# base64_padding_fails_text_search

**Found by** an independent model testing the mail server.

**How it showed.** One message with surplus Base64 padding failed each `SEARCH BODY` and `TEXT` of its folder.

**Cause.** Mime4j's Base64 stream returns 0 from a read that starts at padding, and `InputStreamReader` throws for that.

**Fix.** `TextSearch` repeats an empty read, so the later parts are still decoded. On real processes, 1,506 messages with malformed addresses, encoded words, charsets, boundaries and encodings then failed no search of the body, the text, an address, a field or the date.

**Cost.** None.

**Test.** `TextSearchTest.decodesThePartsAfterOneWithSurplusPadding`.
