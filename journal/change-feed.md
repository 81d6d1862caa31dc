# The change feed, and restoring a group to any time: not built

**Problem.** A search index needs every change, and a user wants a mailbox as it was at 10:32. Watches are per group and volatile, and a restore returns only to a backup.

A feed that can miss a change is worse than none, and there was no time to build it with simulator faults and a fault campaign. So nothing of it is in the product.
This is the design that reading the code led to. No part was measured.

## Where unshipped changes wait

| Option | Objection |
|---|---|
| Hold back the stable position | It also signals outages, and a slow repository would grow every log |
| Each full replica ships what it applies | Three uploads. A replica that caught up by a copy of rows never applied the entries, so the loss of one disk can leave a gap |
| **The entry also writes its change as rows of the group** | Moves, rebuilds and takeovers then need no new code. It doubles the entry, so a 16 MiB transaction needs a larger frame and budget, or rows that each replica derives from the effects |

A hidden entry trims the shipped rows. Their keys should contain the history id, so that a late trim of a lost history deletes nothing.
Mailboxes are written rarely, so this is about one more commit for each write. I estimate 40 to 50% of `mail` per core-second, against a target of 25%.
A lazy trim would be cheaper, but a successor then does not know what its predecessor has shipped.

## Order

Listing the repository gives no order between two nodes' objects, and an upload can land late. So a node commits each object's name to one catalog group after the upload, and trims after that.
The catalog must be outside backups, or a restore of the cluster would remove its own events. A deposed shipper can still publish an old duplicate late, so consumers must compare positions.

## Restoring one group

80 nodes write millions of objects a day, so even their headers are too many to read. Instead the trim stores the location of the group's last shipped section in its state,
and each section names the previous one. A restore walks that list back from the live group, which also selects the surviving history.

Each change names the previous change's position and history id, because entries without user rows also take positions. A backup has the group's state, and so that link.
The changes must include named transaction records and timers. Otherwise a resend of a named id would run again on rows that already have its effect.

## Other traps

- Every client can read the shard map, so it cannot hold S3 credentials.
- A node whose directory is not mounted would upload to its own disk and trim. It must first see an object that `feed create` wrote.
- Retention must use a majority's clocks, and also delete objects that never reached the catalog.
- `erase-deleted` must wait for earlier changes to be trimmed, before its barrier.
