# select_reports_used_uidnext

**Found by** an independent model testing the mail server.

**How it showed.** Beside deliveries, one in five SELECTs of a shared folder reported a UIDNEXT that one of its messages had.

**Cause.** UIDNEXT came from the folder's row, and the UIDs from a scan at a later position. Only a known folder of the user's own account had both in one request. `STATUS (MESSAGES SIZE)` and `UID SEARCH` mixed positions likewise: the size included an uncounted message, and the result an unannounced UID.

**Fix.** `KopraMessageMapper` caches the folder's row for the command, and ends every scan at that row's last UID. Unlike one prefetch, this also holds for a scan of many pages. A scan still sees later expunges and flags, which caused `status_mixes_positions_beside_expunge`.

**Cost.** One more read if the command has not cached the row.

**Test.** `ConcurrentReadTest`. On real processes, 0 of 200 SELECTs had a used UIDNEXT.
