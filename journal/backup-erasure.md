# Erasing deleted data from a repository

## Problem

An independent model deleted ten of 100 groups, made three more backups, and deleted every earlier one. The packs still had all ten values.
A pack of 4 MiB holds chunks of many groups, and stays while any backup uses one of them. Deleted and overwritten rows stayed in the same way.

## Options

One node on three cores, with a directory as its repository. 800 mailboxes of 250 rows of 4 KB make 405 MB of packs. In each round, a
skewed choice of mailboxes got five rows and lost one. Then came an incremental backup, and the delete of the previous one.

| Changed mailboxes | 1% | 10% | 30% |
|---|---|---|---|
| An incremental backup of 0.5.0 writes | 0.63 MB | 6.0 MB | 18.4 MB |
| Live bytes in packs that have a dead chunk, from this or an earlier round | 29 MB | 245 MB | 385 MB |
| With a key for each chunk, it writes | 0.63 MB | 6.2 MB | 18.8 MB |

The second row was counted in the indexes of 0.5.0. It is what the first three options must copy, so they were not built.

| Option | Cost |
|---|---|
| `create` reuses no pack with a dead chunk | 20 to 46 times the bytes, in writes and in space, since the earlier backups keep the old packs. At 30%, every backup is nearly full |
| `delete` copies the live chunks to new packs | The same bytes, read and written by one command: most of 30 TB a day for the full service. It must also replace the indexes and chunk lists of finished backups |
| `delete` zeroes dead chunks in place | The same traffic on S3. A late write would undo a later erasure, and [the protocol](backup-commit-protocol.md) replaces no object for that reason |
| A maximum age of reused packs | A full copy in each period, and deleted data stays for that long |
| **Each chunk has its own random key, which only its extent holds** | 16 bytes for each chunk, and AES |

An extent is in an index, or in a chunk list whose own extent is in an index. So the delete of the last backup that uses a chunk deletes
its key. That also covers packs that no index names, such as those of a killed backup. The key is random and not derived from the content,
since a derived key would confirm a guessed message. This is erasure and not confidentiality: whoever reads the indexes reads the rows.

| Alternating runs, seconds | 0.5.0 | With keys |
|---|---|---|
| `create --full` | 6.2, 3.7, 4.0, 3.6 | 5.9, 3.9, 3.9, 3.7 |
| The three incremental backups | 2.6, 2.5, 2.8 | 2.6, 2.6, 2.7 |
| The three deletes | 0.7, 0.8, 0.8 | 0.7, 0.9, 0.7 |
| `verify`, once | 3.2 | 3.9 |
| Bytes of index for each group | 21 | 40 |

About 2 s of each `create` are a fixed cost. Dead chunks still take space until their whole pack is unused.

## The other places where deleted data stayed

| Where | Fix |
|---|---|
| Packs of earlier releases, which are not encrypted | This is backup format 4, and no backup reuses another format. So those packs go with their last backup |
| A reused chunk's `next_page_token`, which is the first key of the next chunk, and stayed after that row's deletion | A chunk is reused unread only if the next one is unchanged too |
| A stopped backup | [The next `create` deletes it](bugs/resumed_backup_lacks_commits.md) |
| An index that a node writes after its backup's delete | The node then reads the tombstone, and deletes the index. If it crashes in between, the next delete does |
| Temporary files of a killed writer, and old versions in a versioned bucket | `ObjectStore.listRemnants`. `delete` removes them, except the versions of an object that a backup still needs |
| A `delete` that had to keep packs exited with 0 | It fails with `DATA_RETAINED`. So does one whose bucket refuses to delete versions |

The id of a deleted group stays in later backups, as it does in the cluster.

## Tests

`BackupRepositoryTest` searches what `RecoverableData` can decompress and decrypt from all files. `RemnantsTest` covers versions and temporary files.
The tester's script searched raw bytes, and so no longer finds the live values that it needs as a control. A copy that also decrypts
fails on 0.5.0 and passes now, for deleted groups, for deleted and overwritten rows, and after a killed backup. It also passes on an upgraded repository of 0.5.0.
