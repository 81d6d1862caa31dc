# shared_select_fails_beside_delivery

**Found by** an independent model testing the mail server.

**How it showed.** One in ten SELECTs of a shared folder got `NO` while its owner received and read mail.

**Cause.** As in `select_reports_used_uidnext`. The first unseen UID came from a later position than the list of UIDs. James then reads it again, and fails if no message is unseen any more.

**Fix.** That of `select_reports_used_uidnext`. A message at or below the row's last UID that exists at the later position is in the earlier list.

**Cost.** No further one.

**Test.** `ConcurrentReadTest.selectIgnoresAnUnseenMessageThatArrivesAfterItsUids`. On real processes, 0 of 2,770 SELECTs failed.
