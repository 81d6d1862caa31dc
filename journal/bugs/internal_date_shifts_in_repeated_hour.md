# internal_date_shifts_in_repeated_hour

**Found by** an independent model testing the mail server.

**How it showed.** With `TZ=Europe/Berlin`, `APPEND INBOX "25-Oct-2026 01:30:00 +0000"` stored 00:30.

**Cause.** James's parser converts the date to a `LocalDateTime` in the JVM's zone and back. It does the same with the current time for an APPEND without a date.

**Fix.** `CommandParsers` parses APPEND without that zone. A stored date cannot be repaired, because the original is unknown.

**Cost.** A zone offset of 24 hours or more, or a wrong separator in the date, now gets `BAD`.

**Test.** `ArgumentParsingTest.appendStoresADateInTheRepeatedHourOfTheDefaultZone`.
