# An incremental backup inherited a damaged or missing pack

## How it showed

A known issue, which an independent model testing backups reproduced. After one bit of a pack was inverted, `verify` reported
it, and the next backup reported success with the same damage.

## Cause

Chunks were reused without touching their pack, and `verify` recorded nothing.

## Fix

A group is copied again if one of its packs is unusable:

- It is missing or has another size than its index records.
- A reader has written `damaged/PACK`. Every read of chunks does that on a mismatch, so `verify`, `restore` and `create` all do.
- It fails this backup's check. Each backup has the groups' homes read the packs that were read least recently, a 32nd of the bytes and at
  least 256 MiB, and every pack that 31 backups have reused unread.

## Rejected options and wrong guesses

Reading every reused pack makes each backup cost as much as a full one. Choosing packs by their id modulo 32 needs a backup number that
survives deletes, and checks almost nothing in a small repository; a count in the index has neither problem.

## Other places

A damaged index or chunk list of the base used to fail every later `create`. Either now counts as absent. Backups of format 2 are no bases,
so existing damage ends with the upgrade.

## Cost

Each backup reads a 32nd of what it reuses, within its rate limit. One damaged pack costs a copy of each whole group in it. Damage that
nobody has found can still be inherited for up to 31 backups.

## Tests

`ReusedPacksTest`, `CommitProtocolTest.damageThatAReaderHasFoundIsNotInherited`,
`BackupRepositoryTest.damagedPackIsNotReusedEvenIfNobodyHasReadIt` and `missingPackOrDamagedIndexIsNotReused`.
