# Which caveats of the backup manual were bugs

Each caveat, limit and option was read for a loss, a leak or a wrong answer under default settings.

| Caveat | Result |
|---|---|
| The latest backup may be of any cluster | [Fixed](bugs/restore_takes_other_clusters_backup.md) |
| A resumed backup lacks later commits | [Fixed](bugs/resumed_backup_lacks_commits.md) |
| Space is freed in whole packs, and a delete may keep all of them | [Fixed](backup-erasure.md) |
| Up to 31 backups reuse a damaged pack | [Fixed](backup-pack-checks.md) |
| Staged rows of an abandoned restore stay | [Fixed](bugs/abandoned_restore_keeps_deleted_rows.md) |
| A group's restore discards later writes, and the effects of later messages | That is what the command asks for. The senders no longer have those messages |
| `restore --all` switches groups one by one, and `cancel` leaves some restored | Each group is in a valid state, and no read spans groups. `status` and `cancel` report it |
| `--other-groups keep` can lose or repeat a message's effect | Not the default, which refuses |
| A file of one group or of 0.1.0 is not a cut | The file lacks the data for one. Its summary has `is_consistent_cut` false |
| Whoever reads a backup reads the rows | New files and directories are private to their owner |
| A killed `create FILE` needs `cancel`; writes of over 4 MiB are retried | Refusals that name their cause |

One lead is open, from reading only. If a backup copies a replica whose rows are corrupt, and the scrubber later repairs it, the position and
history id stay. Incremental backups then keep the corrupt rows until the group changes, or `--full` runs.
