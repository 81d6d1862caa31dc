# row_deletes_wait_behind_missed_puts

Fixed unless both the missed puts and the remaining group are large. A first fix, db0d9ab, was undone.

**Found by** the author of the fix for [deletes_never_reach_one_full_disk](deletes_never_reach_one_full_disk.md), as the case that it left open.

**How it showed.** With one full disk, row deletes never reached that node in a group whose puts it had missed. That is every busy group, so deleting rows freed nothing.

**Cause.** A replica applies its log in order, and a full disk takes no put. Its entries could not become stable either, so it could not skip them.

**The first attempt.** When a leader proposes a row delete behind an unstable put, and a site with the rows has a full disk, it stops waiting for that site (`WritePipeline.bypassFullDisks`). If the other sites with rows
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

The last two were bugs of their own: [full_disk_fetches_puts_into_reserve](full_disk_fetches_puts_into_reserve.md) and [partial_copy_never_freed_on_full_disk](partial_copy_never_freed_on_full_disk.md).

## The fix

The full node decides, since only it knows its space. `MissedLogScanner` reads the missed log without storing it, and `RowBytesEstimate` compares its puts with the stored rows that it deletes.

| The scan finds | Then |
|---|---|
| The group's deletion, or a position with smaller rows, and the growth before it fits in the spare space | The node takes the log up to there. Concurrent groups reserve their growth, so that they do not all stop halfway |
| Too much growth | It tells the leader how many bytes it has read. If the group is now smaller than that and than 8 MiB, `FullDiskBypass` does what the first attempt did |
| Neither | Nothing. Puts and deletes that free no space leave the reserve alone |

The promotion cannot fill a witness as before. The witness holds the missed log, which is larger than the copy, and drops it when the copy is done. A leader starts at most four in two seconds.
A promoted witness is not demoted while a full site's disk is full.

| Also rejected, by reasoning | Reason |
|---|---|
| Fetch the gap before any delete while the reserve lasts | An ordinary workload uses that up before the operator deletes anything |
| Promote if the group fits in the witness's free space | Many groups fit one by one, and replicas fill at the same pace. Once the full node has dropped its rows, the witness cannot give the space back |
| Apply deletes ahead of the log, and refuse reads until the node has caught up | It needs no space, but `node recover` from that disk would keep a delete and lose the put before it |

**Cost.** Scans of logs above 64 KiB take up to 8 MB/s. One that frees nothing is repeated after five minutes, or sooner after a delete-only entry or the group's deletion. Sizes are
uncompressed ones. `Fetch.refused_log_bytes` is new; an earlier leader ignores it.

## What remains

The missed puts exceed the spare space, about 800 MiB by default, and either the group is still large or no majority of storage sites has space. The node's rows are then one of the copies that the stable
position counts on. It cannot drop them, and cannot reach a later state without the puts. Only another site's space helps, which is the operator's decision: move the group, or add a node.

**A further attempt, built and dropped.** `FullDiskBypass` ignored the group's size if the sites with rows and space were already a majority, so that no witness copies anything. It ran only in the simulator.

| Scenario | Result |
|---|---|
| Four full sites of five, half of a large group deleted | The deletes reached the full disk |
| Three full sites of five, as in the `@KnownBug` test | No change: two sites are no majority |
| Four full sites, 9 MB of missed puts and no delete | The full node dropped the group's rows, which it keeps without the change. A scan ends after 8 MiB, so its request does not show that any row was deleted |

Not built: scan the whole missed log, and tell the leader whether its deletes free space. That would help only groups with more full sites than a majority.

**Tests.** `FullDiskScenarioTest`: `rowDeleteReachesAFullDiskThatHasMissedPuts`, `fullDiskTakesNoDeleteThatFreesLessThanItsMissedPuts`, `fullDiskWithoutSpaceForMissedPutsDropsAGroupThatHasBecomeSmall`,
`copiesNoGroupThatIsLargerThanTheMissedPuts` and `readsAnUnchangedMissedLogOnceInEachPause`. The one with this name's `@KnownBug` shows what remains. The first such test deleted an absent key, which frees nothing and
is rightly not fetched. On real processes with 700 MiB, a range delete or the group's deletion freed the disk within seconds, behind one missed put or 180 MB. Deleting one row of that group promoted nobody.
