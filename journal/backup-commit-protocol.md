# The repository's commit protocol

## Problem

Seven bugs ended with a backup that reported success and could not be restored. Objects could be replaced, a check and its write were
separate, a delete trusted one listing, and nothing was checked before `finished/ID`. Any process may pause for any time, and a write that
has timed out may arrive later.

## Design

| Rule | Removes |
|---|---|
| Each attempt at a partition writes an index with a random name, and `finished/ID` lists the chosen names | A late write that replaces an index |
| An index records the size and checksum of each of its packs. `create` finishes only when it sees all of them, and otherwise copies those partitions again, up to three times | Lost, hidden and inherited missing packs. Resuming is the same loop |
| A delete first writes the tombstone `deleted/ID`. That of an unfinished backup stays forever | A half-deleted backup that finishes, or serves as a base |
| A delete writes the packs that it means to remove to `garbage/LIST`, lists the indexes again, and spares what they name | A delete beside a `create` |
| A delete keeps the packs of every index, chosen or not, and all packs if one index or manifest is unreadable | Trust in one listing or manifest |

The fourth rule is Dekker's. `create` has written its indexes before it reads the garbage lists and then lists the packs. The delete has
written its list before it lists the indexes, and removes the list after the packs. So either the delete sees the index, or `create` sees
the pack in a list or missing. That needs no clock, no cluster id and no knowledge of what is running. The refusal to delete while a
backup is unfinished remains, but only to spare that backup a second copy.

It assumes that a listing shows every completed write, as S3 and a local or NFS directory do.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| `If-None-Match: *`, and hard links | A server that ignores the header gives no error, and no protection. It also does nothing for deletes |
| A lock with a timeout | A paused delete, or its DELETE in the network, outlives any timeout |
| Refusing a delete while any cluster's latest backup is unfinished, as the only rule | The first design. It fails for a copy of a cluster, which has the same id. And a late index of an abandoned backup, which names packs that a paused delete is about to remove, can become a base |
| Deriving the pack sizes of a format 2 backup | It reads every chunk list, and inherits whatever these bugs have damaged. The first backup after the upgrade is full instead |

## Cost

- Format 3. Release 0.2.0 refuses it, so its `delete` removes no pack beside a new backup. Nodes refuse its `create`, whose manifest would name no
  index. That was noticed only when planning the upgrade test: the old command would have reported success.
- `create` lists all packs twice, holds about 80 bytes for each, and reads the base's indexes and its own. That undoes part of
  [moving the indexes to the nodes](backup-repository.md); 40 million groups were not measured.
- The packs of an attempt that lost stay until its backup is deleted.
- The delete's two writes [kept it from freeing a full repository](bugs/delete_cannot_free_full_repository.md). That fix also ignores a duplicate PUT
  of a manifest that arrives after its backup's whole delete, which at first listed the backup again.

## Tests

`CommitProtocolTest` fails each operation of a create and of a delete in turn: without effect, with a lost response, as a crash, and with
a late effect. It also pauses a create and a delete before every pair of their operations, in both orders.
`BackupRepositoryTest.failureOfEachRepositoryOperationLeavesFinishedBackupsIntact` does the first two with a real node.

Removing the check of the garbage lists, the delete's second listing, the check of the packs or the damage marks each fails a test. Removing the
permanent tombstone failed none at first, because `create` removes its own late manifest unless it crashes; that case now has a test.

On real processes, 0.2.0 wrote backups to a directory and to `rclone serve s3`. After an upgrade they restored, beside new backups and deletes.
