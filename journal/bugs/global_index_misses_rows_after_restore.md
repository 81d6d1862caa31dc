# global_index_misses_rows_after_restore, global_index_keeps_deleted_values

The restore of a group with rows is fixed by [a second attempt](#the-second-attempt). [A third](#the-third-attempt) covers other restores, some recoveries and `erase-deleted`, and lists what is **open**.
The first fix, below, was built in 16b8d0f5, and [undone](#why-it-was-undone) but for the change of `buildIndexes`.

**Found by** a model that listed the manual's caveats.

**How it showed.** After the restore of a group, a query omitted its rows. After the deletion of a group and `erase-deleted`, the index still had its values.

On three nodes of 0.6.0, a query found 0 of 3,000 restored rows, and 3,000 entries outlived a deletion. With the fix, it found all and none remained.

**Cause.** Only the application's code maintained a global index, and neither operation runs that code.

**Fix.** The node runs two built-in procedures (`IndexMaintenance`, started by `GlobalIndexes`). The last chunk of a group's restore enqueues a rebuild, which continues by messages to the group itself.
A deletion, or the restore of a deleted state, enqueues the deletes of the entries in its own log entry. Those messages have the deleted values, so `erase-deleted` now counts them, and their dead letters, as from before the deletion.
Only the dead letters have a test of that: the simulator's model rejects a table's writes, and one node cannot delay the delivery.

The hard part was authority. The schema row names the index's groups, and any writer of the group can replace it, so an admin's restore must not act on it.
A timer already has what was needed: the node records its scheduler's prefix, a backup keeps that, and a restore limits it. So a program that declares the index sets a timer that never
becomes due, with the definition as its argument. The node uses that definition, with the intersection of the timer's prefix and the caller's. It uses the caller's key, so a key rotation stops no repair.

**Rejected.**
- The caller's authority, or a prefix derived from the group's id: a tenant could write another tenant's groups.
- An authority in `GroupState`. It needs a new field in backups, and would not be bound to a definition.
- Making the timer due at the restore. A pending staged timer refuses `fired_timer_rows`, and a fired timer is absent until its call is applied.
- Deleting the replaced rows' entries at each restore. Unchanged rows would be missing until the rebuild reached them.

**Other places.** `buildIndexes` had the same flaw: under a job's admin certificate it built each index of the stored schema, so a tenant's forged schema wrote empty rows to any group whose id ends in a digit.
It now builds only the global indexes that it declares. `putRow` and `deleteRow` still maintain each stored index, which old programs need. So a certificate that writes a table in a group that a narrower
certificate can also write lends it its prefix, for keys of the form of an entry. That is open.

**Still open.** These are conclusions from the design; no code was written for them.

| Case | Obstacle |
|---|---|
| A recovery of groups with rows | The reset token changes with no commit, so nothing enqueues the rebuild. The leaders would have to visit each group with a timer after a shard's token changes |
| A restore or recovery of the index's own groups | Nothing lists the groups with rows. The reader could refuse an index group with a new reset token, but a whole cluster's restore and a declared rollback change it too, and no call exists to accept a new token |
| The deletion of over 10,000 entries or 4 MiB of a table | The deletes must fit the deletion's one log entry. Steps would have to keep the deleted rows, beside a new incarnation's. A refusal would stop deletions that work today |
| Stale entries from a restore | No row names them, so a later deletion misses them |
| Groups and backups from before cluster version 3 | They have no timer, and no recorded authority, until a build job runs |

**Cost.** One timer for each group and global index, which `kopra timer list` shows. A deletion reads up to 4 MiB for each index. Each restore of a group writes all of its entries again.
A row's entries in one index are now limited to 16 MiB before they are allocated. The built-in procedures accept at most 32 fields.

**Test.** `GlobalIndexMaintenanceTest` has the rebuild, the deletion, and forged definitions. `KnownBackupBugsTest` has both fixes on a node, and expected failures for the second and third open cases.

## Why it was undone

An independent model broke it on real processes within a quarter of an hour. Its own checks held: exact entry counts under load with kills, 586 deletions and 21 restores, and forged definitions stayed inside their prefix.

| Regression | Repair that was considered |
|---|---|
| `index_definition_exhausts_node_heap`: a certificate with a prefix, and no jar, ended a majority of the nodes. A field path of 2,000 steps copies its row at each step, and an argument of 12 MB is parsed before any check. As a queued message, it did so again after each restart | Limits on the path and the argument. By reading, the schema row and a packed repeated field would still expand outside any memory account, and nothing can stop these procedures |
| `inspection_copy_breaks_global_index`: a restore into another group put the copy's rows in the index, so readers with a prefix got `PERMISSION_DENIED` | Rebuild only in the backup's own group |
| By reading: a timer's authority that was [forged under 0.6.0](restored_timer_escapes_prefix.md) would be used at an admin's restore or deletion, with no resume by an operator | None found; such a timer cannot be recognized |

The first and the third are worse than the bugs. A next attempt should evaluate a client's definition only in a child process, or outside the nodes, and trust only timers that have a key id of cluster version 3.
The test of what was kept is `TableTest.buildWritesNoGlobalIndexThatItsTableDoesNotDeclare`.

## The second attempt

The restore command rebuilds the entries, in ordinary transactions (`RestoredIndexes`), so no node evaluates a client's definition. A bad one can only fail the command that restores its own group, after the switch.

Authority needs no timer. A writer that *declares* the index queues a registration under the index's prefix, with its own certificate: a hash of the definition and the group id (`IndexRegistration`).
The command rebuilds only an index whose registration exists. A forged schema has none, and neither has an inspection copy. The command names what it has skipped.
The registration is outside the restored group, so it also serves a backup from before it.

| Rejected | Why |
|---|---|
| An existing entry of the group as the evidence | There is none after the deletion of all rows, the usual reason for a restore |
| A registration in the index's numbered groups | A certificate for `tenant/17` could register an index with the prefix `tenant/` and 100 groups. Hence the groups `PREFIXkopra.index.N` |
| One in each index group that gets an entry, as the condition of each message | A row for each pair of groups, and a message to a forged receiver would still create it |
| A reader that refuses after any reset in the cluster | The restore of one mailbox would stop all queries until a job had visited every group |

**What it left open.** A recovery has no list of the groups that it has set back and that have an index, short of reading every group of its shards. An index group that is set back has lost the names of its sources.
A deletion is one request to a node, so it has no command in which this code could run, and the first attempt shows what running it in the node costs.

`table_write_trusts_stored_schema` stays too. A program that does not declare an index must maintain it, and a transaction can read only its own group, where a forged definition and a true one are the same bytes.
It could send each entry under the condition of a registration in the receiver, which is the third rejected design.

**Cost.** One message for each group and global index, and again after each reset. Up to twice as many index groups. A registration stays after its group's deletion, so it can confirm a guessed id.

**Test.** `RestoredIndexesTest`, and `TableTest.onlyAWriterThatDeclaresAGlobalIndexRegistersItsGroup`.

## The third attempt

A command can list all groups, so it needs no record of an index's sources. `RestoredIndexes.rebuildIndexes` reads each group's schema, marks the affected indexes as unfinished, and builds the registered ones.
The mark also lets a plain build job repair an unregistered group, which needed `dropIndex` before.

| Case, on three nodes with 200 groups | Matches before | Now | How |
|---|---|---|---|
| A restore from before the index was added | 0 of 10 | 10 | The replaced schema's definition is added, if it is registered and the first row has its primary key |
| A restore of one index group | 990 of 2,000 | 2,000 | The group has a key of the form of an entry, before or after the restore. Its registrations are written back |
| A recovery that empties an index group | 0 of 2,000 | 2,000 | `node recover --wait` rebuilds when the map has converged. The registrations were placed at the survivor |

**Still open.**
- `node recover` returns before the shards serve if it has no `--wait`, or the lost nodes start later. It then only prints a line, and the query found 0 of 2,000 rows. `force-start`, `select-map` and `declare-rollback` rebuild nothing.
- A recovery, or a resumed restore with `--other-groups keep`, can lose a registration. The command then names the index, unless a recovery has lost only registrations (by reading). The recovery above did so with the default placement: 0 rows, and 2,000 after `buildIndexes`.
- A deleted group has no replaced schema, and a resumed restore has not seen it. Neither has a resumed restore seen the replaced entries, which matters if the backup has none in that group.

**Cost.** One read of every group after such a restore or recovery, and all entries of an affected index are written again. The restore of a group whose id ends in a digit reads [at most 16 small pages](restore_scans_group_in_small_pages.md), twice.

**Test.** `RestoredIndexesTest`. `KnownBackupBugsTest` has the deleted group.

### Erasure

A registration's value is now the definition, so `erase-deleted` finds an index whose sources are all deleted (`StaleIndexEntries`). It trusts a registration only in a group that proves access to the index.
It deletes an entry only if the entry's group is registered under that definition. Otherwise an old registration of a redefined index would read a value as a group id, and delete live entries.
It reads a row only if its group's schema names the index group, since a forged entry would otherwise test another tenant's values. It deletes nothing during a restore of the cluster.

On three nodes, 500 entries of 50 deleted groups outlived the command before, and none does now. All 2,008 live rows stayed, while 8 groups were deleted and written again in a loop.
The entries of an unregistered group stay, and so do all until the command runs.

**Cost.** Two listings of the groups, a read of each group whose id ends in 0, a scan of each index, and two reads for each pair of an index group and a source. A source that was ever reset costs a read for each entry.

### Conditional entries

This was built for `table_write_trusts_stored_schema`, and not landed. A declaring writer registered its group in every group of the index. Any other writer sent its entries under the condition of that row, with an else branch that changes nothing.

| Source group, on one node | Result |
|---|---|
| Registered | The query found the row |
| With a forged prefix | The receiver got no row, but the message still created it |
| Unregistered, as 0.6.0 leaves each group | The entry was dropped, and the query omitted the row with no error |

The last is a wrong answer in plain use after an upgrade, which is worse than the bug. Exempting unregistered groups protects nothing, since the forger writes that flag too.
