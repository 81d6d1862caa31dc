# status_mixes_positions_beside_expunge

**Found by** an independent model testing the mail server.

**How it showed.** On real processes beside APPEND and EXPUNGE, STATUS returned `MESSAGES 1` with `SIZE 0`. Beside a DELETE, SELECT and GETMETADATA reported the folder as empty.

**Cause.** The counts come from the folder's row, and `SIZE`, `DELETED` and `DELETED-STORAGE` from a later scan. The fix of `select_reports_used_uidnext` excluded new messages from that scan, but not expunges or new flags.

**Fix.** A STATUS with one of those items, also inside LIST, runs in a read-only transaction, which pins one position. So does GETMETADATA. A SELECT that finds fewer UIDs than the row counts reads the row again, and gets `NO` if it is gone.

**Cost.** Two more requests for each such folder, which create and release the pin. The failure of the node that holds the pin [delays the command](status_size_fails_on_node_loss.md).

**Test.** `ConcurrentReadTest.statusSumsOnlyTheMessagesThatItCounts` and `commandDoesNotReportADeletedFolderAsEmpty`.
