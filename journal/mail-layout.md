# The rows of a mailbox

## Problem

The main job is measured in transactions per server core-second, and most of that CPU is row operations. The planning
figures were about 3 µs for a get, 10 µs plus rows for a scan, and 2.5 µs for a put on each of three replicas. The mix has
four reads for each write, and every write must add a change record.

## Options

Only the last layout was built. The costs are arithmetic from the planning figures, not measurements.

| Layout | Folder counts | Changes since | Deliver | Set flags |
|---|---|---|---|---|
| A row for each counter, for the next UID and for each change | A scan | A scan | 7 puts | 4 puts |
| One account row; a row for each change | 1 get | A scan | 5 puts | 3 puts |
| One account row that also holds the newest changes; pages of 16 | 1 get | 2 gets | 4 puts | 2 puts |

From the second to the third, a write saves 7.5 µs and its 1.4 reads of changes about 9 µs each: some 20 µs of the 333 µs
that five transactions may cost at 15,000 per core-second. The price is an account row that is about 80 bytes larger, and
that a client which is more than a page behind gets only the rest of one page for each call.

Addressing messages by folder and UID, as IMAP does, would remove the index by UID: one put fewer for each delivery and
one get fewer for each other action. It was rejected because the workload is defined with index rows in the plural, and
because the generator would have to remember the folder of every message of 40 million mailboxes.

Flags are in the folder index alone. Copying them into the index by UID saves a get (3 µs) and costs a put on three
replicas (7.5 µs).

## Verification

The recount replays the change log and compares every row with the result. That makes the log the one thing to compare
with the acknowledged writes, for which a count and a checksum for each group suffice. A test deletes each row of a
mailbox in turn, and the recount notices every one.
