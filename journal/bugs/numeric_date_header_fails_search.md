# numeric_date_header_fails_search

**Found by** an independent model testing the mail server.

**How it showed.** One message with `Date: 1578220200000` failed every `SENTSINCE`, `SENTON` and `SENTBEFORE` of its folder. A date with a year of two digits was compared in UTC, against RFC 3501.

**Cause.** A date that `RawHeader.findDay` did not recognize went to James, whose parser throws `NumberFormatException` for a long number.

**Fix.** `findDay` alone decides. It also takes the obsolete years and the comments of RFC 5322, and a field without a day matches nothing.

**A regression.** The first fix removed comments with a regular expression, and so missed a date with a nested one (`nested_date_comment_misses_search`, found by the model that tried it). Mime4j's parser removes them now.

**Cost.** None.

**Test.** `ImapTest.searchesBySentDateBesideOddDateFields`.
