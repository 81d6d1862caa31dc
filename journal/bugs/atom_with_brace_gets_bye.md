# atom_with_brace_gets_bye

**Found by** an independent model testing the mail server.

**How it showed.** `CREATE c++}` got `BYE`.

**Cause.** `RequestReader.finishCommand` took any final `+}` for an unread literal.

**Fix.** It also requires a `{` in the line's last word, which no atom has.

**Cost.** None.

**Test.** `ArgumentParsingTest.onlyAWordWithABraceAnnouncesALiteral`.
