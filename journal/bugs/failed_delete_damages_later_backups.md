# A failed delete of a running backup damaged the later ones

## How it showed

Found by an independent model testing backups. The delete's last unlink failed. The backup went on, finished with missing indexes and packs,
and the next one inherited those.

## Cause

The only sign of a deletion, the absence of `started/ID`, came last.

## Fix

The tombstone comes first; see [the commit protocol](../backup-commit-protocol.md). Tasks and the finish fail on it, and no backup uses a
deleted one as its base. Any later delete completes the removal.

## Other places

A slow delete had the same effect without a failure. The interleaving test covers it.

## Cost

One small object stays for each unfinished backup that was deleted, and for each delete that was repeated or kept its packs.

## Tests

`CommitProtocolTest.faultAtEachOperationOfADeleteOfARunningBackupHarmsNoBackup`, `deleteOfARunningBackupHarmsNoBackupInAnyInterleaving` and
`lateManifestOfADeletedBackupIsIgnored`.
