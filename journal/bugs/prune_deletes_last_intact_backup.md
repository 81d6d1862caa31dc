# prune_deletes_last_intact_backup

The remainder of `k8_incremental_backup_reuses_damaged_chunk`.

**Found by** a model that listed the manual's caveats.

**How it showed.** The packs of the latest backup were overwritten with zeros. `prune` deleted the earlier, intact backup.

**Cause.** It checked only the sizes of the kept backups' packs, and their damage markers.

**Fix.** For each backup to delete, it reads the packs of the next kept backup that the two do not share. If a shared pack is damaged, neither backup is intact.

**Rejected.** Reading every kept backup: that is the whole repository after each `create`.

**Remains.** `--sample-packs` lets up to 31 backups inherit a damaged pack. Not reading the packs is that option's purpose.

**Cost.** The command reads the increment between the two backups, and all of a `--full` one.

**Test.** `BackupFaultsTest.pruneKeepsTheLastIntactBackup`.
