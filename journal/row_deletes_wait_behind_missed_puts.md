# row_deletes_wait_behind_missed_puts

Open: a fix was built in db0d9ab, and undone.

**Found by** the author of the fix for [deletes_never_reach_one_full_disk](deletes_never_reach_one_full_disk.md), as the case that it left open.

**How it showed.** With one full disk, row deletes never reached that node in a group whose puts it had missed. That is every busy group, so deleting rows freed nothing.

**Cause.** A replica applies its log in order, and a full disk takes no put. Its entries could not become stable either, so it could not skip them.

**The attempt.** When a leader proposes a row delete behind an unstable put, and a site with the rows has a full disk, it stops waiting for that site (`WritePipeline.bypassFullDisks`). If the other sites with rows
are no majority, it promotes witnesses at once, as it does after 30 minutes of an outage. The entries become stable, and the full node skips them, which drops all of the group's rows. It copies the
remaining rows when it has space. The witnesses are demoted by later writes. All of these steps existed.

| Rejected | Reason |
|---|---|
| Fetch the missed puts into the reserve | They may exceed it, and then nothing can be freed at all |
| Compare the bytes that a reply frees and stores | It covers only short gaps, for the same reason |
| Apply the deletes ahead of the log | Snapshot reads would see a state that never existed |
| Drop the rows at once | They may be one of the majority of copies that let the others drop their entries |
| Promote at any write | One full disk would copy every busy group to the witnesses, and could fill theirs |

It needed a majority of storage sites with space. On real processes, with one file system of 700 MiB full and its puts missed, 150,000 row deletes ended the refusal within 11 s.

**Why it was undone.** An independent model testing it deleted one row of a large group, on three small file systems.

- The promotion did not check the group's size. The copy filled the witness too, so puts to every group were refused. Before, one full disk refused none. The last row of the table had foreseen this for writes, and a delete is a write.
- With a majority full, the first node fetched its missed puts into the reserve, and then could not replay its WAL at a restart.
- Without a promotion, the node dropped the group, copied it back, and filled up again. Deleting the rows or the group did not free that partial copy. By reading, `SnapshotReceiver` buffers entries until its next chunk, which a full disk never requests.

The last two were not tried without this change, and may have other triggers. A next attempt must compare the group's size with the free space before any copy, and drop a partial copy when a delete commits.

**Test.** The test with this name's `@KnownBug` in `FullDiskScenarioTest` is expected to fail.
