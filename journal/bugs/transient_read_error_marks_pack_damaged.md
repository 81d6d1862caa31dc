# A transient read error marked a pack as damaged permanently

## How it showed

Suspected in a review of [the handling of unreadable packs](unreadable_pack_fails_incremental_backups.md), and then shown by a test. After one failed read in `verify` or `restore`, the next backup
copied every group of that intact pack again, whole. No backup was harmed, since only `create` reads the markers. No release had this bug.

## Cause

A read error and a checksum mismatch wrote the same marker, which stayed as long as the pack.

## Fix

The marker's content now tells them apart. If a pack of the base has a read error's marker, `create` reads the whole pack. If its size and checksum match, it removes the marker and reuses the pack.

## Rejected options

- Repeating the read before marking. An outage can outlast any number of attempts.
- Marking nothing after a read error. A bad sector that `verify` has reported would be inherited for up to 31 backups.
- Clearing every marker whose pack is intact. A chunk can fail its own checksum in a pack that is stored as it was written.

## Cost

The command reads each such pack once, outside `--rate`. Without permission to delete the marker, it copies the groups as before. A sector that fails only sometimes is reused.

## Tests

`CommitProtocolTest.packIsReusedAfterATransientReadErrorOnlyIfItIsIntact`. `packThatAReaderCouldNotReadIsNotInherited` had let `create` read the pack, which is the transient case; the error now persists there.
