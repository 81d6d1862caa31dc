# `prune` could keep only a damaged backup

**Symptom.** `prune` chose by manifests alone, and deleted the others' manifests and indexes before it read any kept index. If the latest backup had a damaged index or pack, no intact backup remained.

**Fix.** It first reads each kept index, and compares its packs with a listing and with the damage markers. Any problem deletes nothing.
Keeping an earlier backup instead would hide the damage. Reading the packs would cost a `verify` of each kept backup, and `create` has just read or written those of the latest.

**Test.** `BackupRepositoryTest.pruneDeletesNothingIfAKeptBackupIsDamaged`.
