# One failed `stat` made a delete destroy another backup

## How it showed

Found by an independent model testing backups. ESTALE on one `stat` of `started/X` made the delete of another backup remove the packs of X,
and exit with 0.

## Cause

`Files.isRegularFile` returns false on an error, so X left the listing, which the delete took for all backups.

## Fix

The listing uses the attributes of the walk, and only `NoSuchFileException` means absent. The delete keeps the packs of every index without
a tombstone, whatever `started/` holds, and also asks for each index that a finished manifest names. See [the commit
protocol](../backup-commit-protocol.md).

## Rejected options and wrong guesses

The injected ESTALE no longer fails the delete, which looked like a swallowed error. The JDK's walk repeats a failed `stat` without
following links, and gets the right answer. That is also why a link whose target is unreadable has to be refused explicitly.

## Other places

- `CertificateAuthority` and `CertificateDirectory` now treat a key or certificate that cannot be examined as present, and `DataDirectory`
  throws for its format and reason files.
- `ZipStore.createFile` uses `Files.exists` only for an early message; its move refuses to replace a file.
- `DirectoryStore.deleteObject` synced no directory, so a crash could bring a manifest back without its packs. It does now; no test can show
  a missing sync.
- A foreign file under `started/` or `finished/` was taken for a backup, and one under `packs/` was deleted. Names must now have the exact
  form.

## Cost

A sync for each deleted object, 32 at a time.

## Tests

`ObjectStoreTest.listingFailsIfAnObjectCannotBeExamined`, `CommitProtocolTest.deleteKeepsTheBackupWhoseStartedManifestIsMissing`,
`CertificateAuthorityTest.neverOverwritesAKeyThatCannotBeExamined` and `DataDirectoryTest.refusesToOpenIfTheReasonFileCannotBeExamined`.
