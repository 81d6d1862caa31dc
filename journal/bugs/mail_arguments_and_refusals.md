# mail_arguments_and_refusals

**Found by** two independent models testing the mail server, on real processes.

## Refusals and rights

The tests are in `AclTest`.

| Bug | Cause | Fix | Cost |
|---|---|---|---|
| `delete_reveals_private_folder`: DELETE without any right had different texts for an existing and an absent folder | James checks only `x` | The rights are checked first, and both get one `NONEXISTENT` | None |
| `uidplus_reveals_unreadable_folder`: `i` alone gave `APPENDUID` and `COPYUID` | No check of `r`, which RFC 4315 recommends | The codes need `r` on the target, read before the command | Such a user gets no UIDs |
| `missing_right_reports_absent_folder`: with `r` and without `l`, a refusal was `NONEXISTENT` or `TRYCREATE` | Only `l` counted as knowledge of the folder | Any of `lrikxa` gives `NOPERM` | None |

## Arguments and searches

The tests are in `ArgumentParsingTest`.

| Bug | Cause | Fix | Cost |
|---|---|---|---|
| APPEND stored `31-Feb` as a day of March, and `31-Dec-9999 23:00:00 -0800` with a five-digit year | A lenient calendar, and INTERNALDATE in UTC | `BAD`, after the literal is read | A legal date within a day of either end of the range can be refused. Stored dates stay |
| A quota root with `%` or `{` was unquoted | James always sends an atom | `ResponseWriter` quotes a root that is no atom | None |
| An unknown CHARSET before `{n+}` got `BYE` | The parser stopped before the literal | It reads the remaining arguments, then answers `NO [BADCHARSET]` | A synchronizing literal is requested before the refusal |
| A `literal8` METADATA value got `BYE` | It was not parsed | UTF-8 without NUL is stored, and other data gets `BAD` | Values remain text |
| In a Turkish locale, BODY missed a part of `MULTIPART/MIXED` | Mime4j converts case in the default locale | The server's start sets the default locale to `en-US` | It applies to the whole process, also to `kopra demo` |
| BODY did not decode the parts of `message/global` | Mime4j descends only into `message/rfc822` | `TextSearch` descends, within the same 50 levels | None |

## Open: search_does_not_normalize_unicode

A search for a composed `é` misses the decomposed form. `I18NLEVEL=1` requires the comparator `i;unicode-casemap`, which decomposes both texts.
No fix was built: it changes the results and the cost of every text key, and no tester remained to check it.
The `@KnownBug` test is `ArgumentParsingTest.searchMatchesTheDecomposedForm`.
