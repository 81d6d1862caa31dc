# UIDs and change numbers after a restore

## The problem

Deliver a message, back up, deliver a second (UID 2), synchronize a device, restore, and deliver a third. The third was UID 2 and
change 2 again. The device saw no change, and its delete of the cached UID 2 deleted a message that nobody had read. Deleting a group and
using its id again did the same. A restore undoes the counters with the other rows, so no rule that reads only rows can notice it.

## What tells the application

A transaction now reads the group's reset token. The account row stores the token that it last saw, and an action that finds
another one logs a `RESET` first.

My first specification of the token also made it differ between clusters, by mixing in the cluster id. That was wrong: rows that
0.5.0 wrote hold no token, so an application could not tell an upgrade from the restore of a 0.5.0 backup. Either every device
resynchronizes at the upgrade, or that restore goes unnoticed. So the token is 0 until the first reset.

## What protects a device's actions

These options were compared by reasoning; only the chosen ones were built.

| Option | Result |
|---|---|
| UIDs repeat, and each request carries a UIDVALIDITY, as in IMAP | Protects no existing program, or breaks all of them if the field is required |
| Random bits in every UID | Needs no detection, but adds about 4 bytes to each of a message's three keys for ever |
| **UIDs and change numbers skip ahead at a reset** | Chosen. A lost UID names no message, so an unchanged program's delete does nothing. Accounts that were never reset pay nothing |

The skip goes to `uid_validity` × 2^31, plus 30 bits of the reset token. The wall clock in `uid_validity` only orders the
histories. Uniqueness comes from the token's bits, since two restores of one backup can read the same second, or a clock that is behind.
Two such histories of 1,000 messages each overlap with a probability of about 2 in a million.

## A rollback that nobody declares

The reset token does not change at a power loss, since every device would resynchronize. So if a majority of the disks return to
an old copy, UIDs do repeat. A sync token has to find that out by itself.

| Option | Result |
|---|---|
| The group's position and history id | A node can verify an old pair only while it retains the changes, about half a minute under load |
| A hash of the changes | "Delivered UID 2 to the inbox" is the same change in both histories |
| The history id that the action read | The first lost change and its replacement read the same one |
| One random id for each run of changes by one leader process | Smaller, but the list grows with each failover, and a snapshot of memory repeats the id |
| **32 random bits in each change** | Chosen. The token is a sequence number and that tag |

The tag costs 5 bytes for each change. The account row holds 7.5 changes on average, and the tag before them, so each action
writes about 42 more bytes (computed). Each row of changes stores the tag before its first change; otherwise one read in 16 would
need a third get.

`readChanges` by a bare sequence number stays, because the benchmark and a log viewer start at numbers whose tags they never saw.
It reports every reset, and a number beyond the end of the log.

## Reads before the first write

After a restore, the rows still hold the old token until an action runs. A read could report the reset, but it could not give the device a
token to go on from. So `MailClient` calls `mail.reset` and reads again. That is one commit for each account and reset.
