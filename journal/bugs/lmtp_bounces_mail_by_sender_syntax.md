# lmtp_bounces_mail_by_sender_syntax, lmtp_bounces_legal_addresses

**Found by** two independent models testing the mail server.

**How it showed.** `cron@3fa2c91b7d4e`, an IPv6 literal and a source route got 501, and `"alice"@example.com` got 550.

**Cause.** James's handlers parse both paths with `MailAddress`, which is stricter than RFC 5321.

**Fix.** `EnvelopeCommands` replaces them. The sender is opaque. A recipient loses its route, quotes and detail, and is then looked up. A sender that James can parse keeps its earlier form in the digest, so a retry across the upgrade is stored once.

**Other places.** UTF-8 senders and unknown parameters are accepted. A Content-Type of 800 KB overflowed the head row, and got 451 until it bounced: the stored MIME properties now have at most 64 KiB.
The other permanent refusals are an unlisted address, the size limit, and RFC 3207's 530 before STARTTLS.

**Cost.** None.

**Test.** `LmtpTest.storesMailWhateverTheSpellingOfItsEnvelope` and `storesAMessageWhoseMimeFieldsExceedARow`.
