# multipart_without_plain_boundary_is_empty, myrights_name_is_not_encoded

**Found by** an independent model that tested [the new FETCH](fetch_of_two_sections_returns_empty_part.md) and LIST.

**How it showed.** A multipart had one empty part if its boundary was missing, encoded by RFC 2231, or lacked its semicolon. MYRIGHTS named a folder without modified UTF-7.

**Cause.** `MimeParser` read only a plain `boundary`, and gave a multipart without parts an empty one. James's encoder of MYRIGHTS is the only one that quotes a folder's name without encoding it.

**Fix.** The parser decodes `boundary*`, and accepts a missing semicolon. If it still finds no part, the whole body is one text part. `ResponseWriter` encodes MYRIGHTS itself.

**Cost.** None.

**Test.** `ResponseTest.findsABoundaryInAnyForm`, `servesAMultipartWithoutPartsAsOneText` and `encodesTheNameOfAMyRightsResponse`.
