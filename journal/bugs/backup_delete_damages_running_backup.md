# A delete removed the packs of another cluster's running backup

## How it showed

Found by an independent model testing backups. Two clusters shared a repository. One finished a backup while the other's ran. A delete of an
old backup then removed the running one's packs, and it still reported success.

## Cause

The delete refused only if the latest backup was unfinished, which assumes one cluster. `create` did not look for its packs before it
finished.

## Fix

See [the commit protocol](../backup-commit-protocol.md). The refusal now considers the latest backup of each cluster, and safety no longer
depends on it.

## Other places

- `create` stopped at another cluster's backup when it looked for a base or a backup to resume. It now skips those.
- Ids were only a time. They now have 32 random bits too.
- The default source is still the latest finished backup of any cluster, since a restore into a new cluster needs that. The manual says to
  pass `--backup`.

## Cost

Ids are nine characters longer.

## Tests

`CommitProtocolTest.deleteIsRefusedWhileAnotherClustersBackupIsRunning` and `deleteOfTheBaseHarmsNoBackupInAnyInterleaving`.
