# mime_properties_exceed_read_limit

**Found by** an independent model testing the mail server.

**How it showed.** After 300 deliveries of 4.6 KB whose `Content-Language` had 1,500 tags, `FETCH 1:* ENVELOPE` and `SEARCH SUBJECT` got `NO [LIMIT]` for good.

**Cause.** A message's head also stores James's MIME properties, 70 KiB here. A batch counted only the header's size, so it asked for more than one response may have.

**Fix.** A batch that is refused for its size is halved. The refusal is not recorded as the command's failure, which the session would rethrow at the end.

**Rejected.** A batch of 128 messages, which the present bound on properties would allow. It takes four times the round trips for ordinary mail, and 0.6.0 stored properties with no bound.

**Cost.** Only for such mail: a refused read for each halving, and up to 16 MiB in the session instead of 2.

**Test.** `ImapTest.fetchesMessagesWhosePropertiesExceedOneResponse`.
