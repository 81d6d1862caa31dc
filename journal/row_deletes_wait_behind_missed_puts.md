# row_deletes_wait_behind_missed_puts

**Found by** the author of the fix for [deletes_never_reach_one_full_disk](deletes_never_reach_one_full_disk.md), as the case that it left open.

**How it showed.** With one full disk, row deletes never reached that node in a group whose puts it had missed. That is every busy group, so deleting rows freed nothing.

**Cause.** A replica applies its log in order, and a full disk takes no put. Its entries could not become stable either, so it could not skip them.

**Fix.** When a leader proposes a row delete behind an unstable put, and a site with the rows has a full disk, it stops waiting for that site (`WritePipeline.bypassFullDisks`). If the other sites with rows
are no majority, it promotes witnesses at once, as it does after 30 minutes of an outage. The entries become stable, and the full node skips them, which drops all of the group's rows. It copies the
remaining rows when it has space. The witnesses are demoted by later writes. All of these steps existed.

| Rejected | Reason |
|---|---|
| Fetch the missed puts into the reserve | They may exceed it, and then nothing can be freed at all |
| Compare the bytes that a reply frees and stores | It covers only short gaps, for the same reason |
| Apply the deletes ahead of the log | Snapshot reads would see a state that never existed |
| Drop the rows at once | They may be one of the majority of copies that let the others drop their entries |
| Promote at any write | One full disk would copy every busy group to the witnesses, and could fill theirs |

**Cost.** A promotion takes a position, and copies the group twice: to the witness, and back. A node that frees too little fills up again while it copies.

**Still open: `row_deletes_wait_without_spare_storage_site`.** The fix needs a majority of storage sites with space. If one of only two storage sites is full, its rows are the second copy and must stay, so these deletes still wait: delete the group, or add a node.
A transaction that also puts a row is no row delete.

**Tests.** `FullDiskScenarioTest.rowDeleteFreesAFullDiskThatHasMissedAPut`, with and without a promotion, and `rowDeleteCopiesNoGroupIfTheFullDiskHasMissedNoPut`.
`rowDeleteReachesAFullDiskIfNoWitnessCanBePromoted` shows the open part. On real processes, with one file system of 700 MiB full and its puts missed, 150,000 row deletes ended the refusal within 11 s.
