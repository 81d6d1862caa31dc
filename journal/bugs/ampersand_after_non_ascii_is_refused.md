# ampersand_after_non_ascii_is_refused

**Found by** an independent model testing the mail server.

**How it showed.** `CREATE Caf&AOk-&-Bar` got `BAD`.

**Cause.** James's decoder replaces an `&-` that follows a Base64 run with U+FFFD. The regression test showed that its encoder is wrong too: it continues the run with the ampersand, as in `Caf&AOkAJg-Bar`.

**Fix.** Both directions split the name at such an ampersand. A name that 0.6.0 stored with U+FFFD stays, and can be renamed.

**Cost.** None.

**Test.** `ArgumentParsingTest.nameMayHaveAnAmpersandAfterABase64Run`.
