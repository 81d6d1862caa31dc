# Backup

## Problem

A restore must replace up to 2 GB of rows atomically, although an entry holds at most 16 MiB of puts and deletes. It
must never reuse a position or apply a message again. And groups have no common position, so a backup of a cluster is
not a consistent cut.

The options below were compared by reasoning; only the chosen ones were built.

## Switching rows in one entry

| Option | Why not |
|---|---|
| Stage, then copy the rows in the last entry | The entry has the size of the group |
| A "move range" effect | Applying an entry would read rows, and would no longer be idempotent, which recovery relies on |
| Lock the group and write in place | A failed restore leaves the group unusable, and readers see a mixture unless they are refused too |
| Two user row spaces and a bit in the group's state (chosen) | |

The last entry flips the bit and deletes one range. The cost is that every read needs the group's state to find its
rows. Watches have only the effects of an entry, not its state, so each entry of a restore starts with a mutation of a
marker row, which tells them to hide staged rows and to report the switch as a gap.

## A client, not a file copy

Copying RocksDB checkpoints would be much faster, but it ties a backup to one shard map and storage format, and cannot
restore one mailbox. The commands are ordinary clients. A group that fits in one page costs one current read. Larger
ones use a pin; if the pin's node restarts, the copy of that group starts again and supersedes its earlier chunks.

One node's list of groups lacks those created while it was down, so the lists of a majority are merged for each shard.

## Messages in a new cluster

The first idea was to restore outboxes and high-water marks as they were. That loses messages silently: positions start
again at 1 in the new cluster, so a sender's new messages fall below its restored marks and count as duplicates. The
marks are therefore used only by the restore command, to decide which receivers still lack each message in an outbox.
Those messages are queued again with new sequences. `BackupRestoreTest` sends from a low position after a restore to
cover this.

A message can still be lost between two copies: the receiver is copied, the message is applied and cleaned from the
outbox, then the sender is copied. Closing that gap needs outbox cleanup to be suspended on every node for the length of
a backup, across restarts. It was not built, and `docs/backup.md` states the gap.

## Measurements

109,025 groups with 1.46 million rows, in a 61 MB file. Single runs on one loaded 32-core machine.

| Run | Result |
|---|---|
| `create`, five sites, one killed after 8 s | 71 s, about 1,850 groups a second |
| `restore --group`, 599,249 rows in 61 commits | 7.8 s with verification; the rows equal those before the backup |
| `restore --all` into a new three-site cluster: interrupted after 15 s, resumed, one node killed and restarted | 52 s for the resumed run; a backup of the new cluster has the same group and row counts |

The rate is set by 256 requests in flight and the round trip to each group's home, so 40 million groups would take about
six hours. Splitting a backup by shard between several clients is the next step if that matters.

## Since then

The gap is closed by a consistent cut (backup-cut.md), and the single client and file are replaced by nodes that write a repository
(backup-repository.md). The switch of row spaces is unchanged.
