# What an incremental backup may reuse

## Damaged packs

[A backup read a 32nd of the packs that it reused](bugs/k8_incremental_backup_reuses_damaged_chunk.md). So up to 31 backups in a row could report
success and be impossible to restore, and a retention of seven days could delete the last intact copy. The manual listed that as a limit.

A backup now reads every pack that it reuses. Nothing cheaper proves the bytes: a listing's size or ETag is metadata from the upload.
The sample remains as `--sample-packs`, for storage that checks and repairs its objects itself.

| Unchanged backup of 408 MB, from the page cache, three cores | Seconds |
|---|---|
| Reading all | 2.2, 2.4, 2.5 |
| Reading the sample, which is 256 MiB here | 2.2, 2.2, 2.4 |
| `--full` | 3.9, 3.9, 3.7 |

That size hides the cost. By arithmetic, 30 TB of packs on 80 nodes are 375 GB for each node: 3.3 hours at the lowest paced rate of 32 MB/s,
against 6 minutes for the sample. The cut is held for that time. It is half the bytes of a full backup, with no read of the store and no new space.

## Equal positions

A group counted as unchanged if its log had the length that the base recorded. Positions repeat after a loss of commits, so two rules
named the losses: the base's cut had to be among the map's last 256, and the shards' recovery counts had to be equal. Neither saw a
rollback of one shard's majority under an intact map.

`GroupEntry` now has the history id of the copied rows, and a listing has each group's current one. Both rules are
gone, so a recovery or a rollback costs only the groups that differ. The id comes from the current read that precedes the copy, and not
from the listing, which after a fork could describe another replica than the copied one.

`BackupRepositoryTest.groupWithAnEqualPositionOfAnotherHistoryIsCopiedAgain` restores the lost rows if the ids are not compared.
