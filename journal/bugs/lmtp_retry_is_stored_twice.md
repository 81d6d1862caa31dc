# lmtp_retry_is_stored_twice

**Found by** the model that designed [the delivery digests](../mail-server-restores.md).

**How it shows.** A retry is stored again if its message has neither `Message-ID` nor `Received`, or after 7 days.

**No fix is possible.** Take two histories. In one, a script sends an alert, gets 250, and later sends an equal alert. In the other, the 250 is lost after the server's write, and the script retries.
LMTP has no transaction id and no acknowledgement of a reply, so the server receives the same bytes in both. It must store two messages in the first, and so does in the second.
Dropping equal messages instead loses mail, and fails `LmtpTest.storesMessagesThatOnlyResembleARetry`.

RFC 5321 requires every mail transfer agent to add `Received`, so this concerns only programs that speak LMTP themselves.

**The 7 days.** A digest that never expires is a row for every delivery for ever, also after the message's deletion, and would drop an operator's later redelivery. Agents stop retrying after 4 or 5 days.

**Test.** `LmtpTest.storesARetryWithoutAnIdentifyingFieldOnce`, which is expected to fail.
