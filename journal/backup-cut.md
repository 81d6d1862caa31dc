# A consistent cut of groups and queues

## Problem

Release d36893c copied each group at its own time. With 1,500 accounts that transfer amounts by queued messages, on five sites, a
restore into the source cluster left 123 debits without a credit and 53 credits without a debit, of 5,639. Its restore also kept the
cluster's outboxes and high-water marks: kept marks suppress messages that were in flight in the backup, and later outboxes credit
restored receivers.

The cut must last for hours on 1,000 nodes, survive restarts and leader changes, stop no writes, and cost nothing between backups.

## Where the cut is

Only the last option was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Pause deliveries until all groups are copied | No mail between groups for hours |
| A receiver refuses newer messages until it is copied | A stalled backup stalls every queue, and one invitation demands 3,000 copies at once |
| The copier commits a marker in each group, and messages carry it | One commit for each of 40 million mostly idle groups. A group created during the backup has no marker, so its messages reach uncut receivers; listing again finds it, but not those created meanwhile |
| The epoch is in the shard map | |

The first design also put the epoch in each delivery, response and receipt, and raised every shard's epoch as a barrier. Reading
`RunningNode` showed all of that to be redundant: a node already handles nothing from a node with a newer map. So the map version is
the marker of a Chandy-Lamport snapshot, on every channel.

A group's cut is before its first entry that was evaluated with the epoch. A group with no such entry is read as it is. An entry that
was evaluated earlier may commit after that read. That is harmless if whatever follows from it has the epoch, so its leader must have
the epoch by the time it commits. Two rules give that: a shard is listed at a majority of voters that have the epoch, and the node
that answers the read must have it too, since it may be the leader and already hold its acknowledgements.

## Keeping the cut readable

| Option | Why not |
|---|---|
| Pin a store snapshot at the cut | Lost in a restart, on one replica only, and millions of them |
| Copy first, log changes, cut at the end | Logs every write for hours, about 1 TB an hour at peak, and needs two more commits in each group |
| Before-images in the group's own rows | |

Before-images are replicated, repaired and moved like any row, and need nothing of the store. Their cost during a backup is two reads
and one more row for the first change of each key, the transaction's id included.

A range delete can have 2 GB of before-images, and an entry holds 16 MiB. Above 4 MiB the leader commits the images alone and answers
`UNAVAILABLE`; the client's retry continues from a stored key. Masking ranges instead would have put a check on every read. So a
large delete is slow during a backup, at about 4 MiB for each round trip.

A cut that nobody renews ends after 30 minutes on the controller's monotonic clock. The next entry of a group deletes its images. The
command appends that entry to idle groups, because images hold deleted users' data.

## Restoring

A restore of the cluster is a generation in the map.

- No message is applied while it runs. A group's first chunk clears its queues, and its chunks enqueue the messages that the receiver's
  mark in the backup does not cover. Between first and last chunk the group refuses other writes, whose messages would outlive their rows.
- Afterwards a receiver refuses messages from a sender's state of an older generation. Taking the generation from the sender's node
  was wrong: a former leader that returns has the new map and the old outbox. Discarding such messages was wrong too, since a group
  that is not in the backup keeps its outbox. The refused sender commits an entry, which only a true leader can, and sends again.
- Progress is in each group, so no commit needs a named id. That also removed the stored refusal that had blocked a restore for good
  after one attempt with a client certificate.

Groups created after the cut must be emptied to conserve the sum, but the first release promised to leave them. Deleting by default
would destroy data that no backup has, and keeping by default gives a wrong sum. So the restore keeps those that never used a queue,
and otherwise refuses until the operator chooses. A delivery that only a failed leader has accepted could create such a group later,
so the listing includes groups with only a promise, and the restore appends an entry to each before it checks them.

## Checks

`BackupSimulation` runs real nodes under the simulator's faults, with transfers throughout, one backup and two restores, the first often
abandoned. Seeds of the first 100 with a wrong sum:

| Variant | Seeds |
|---|---|
| As built | 0, and 0 of 2,000 |
| Groups are read as they are, with no cut | 79 |
| The receivers' marks are ignored | 97 |
| Messages in flight are dropped | 67 |
| The cluster keeps its queues | 92 |
| Groups created after the cut are kept | 66 |
| A node handles frames from a node with a newer map | 29 |
| Receivers accept an older generation | 3 |
| Deliveries go on during the restore | 86 |
| A group accepts writes between its chunks | 36 |
| A node without the epoch answers the read | 0 |

The first five faulty variants are in the test. The others were made by editing the source. The simulation does not reach the
schedule of the last one, so that rule rests on reasoning, and a unit test checks only that it is enforced.

Its first runs found two bugs. Delivery receipts rode on the chunk that cleared the outbox, and halted the node with a negative count.
And the last chunk did not record its restore's id, so a repeated last chunk was refused. Seven of 2,000 seeds made no progress because
a lost disk during a move needs `node recover`; the simulated operator now does that, as in the main simulation.

The variant that handles newer frames passed all 100 seeds at first: the map reaches every node within one delay. The simulation now
withholds it from one node.

On real processes (five sites, 1,500 accounts, 26,525 transfers), a backup was killed, two nodes were killed and restarted, a third was
killed, and the backup was resumed. It and a backup to a file were restored seven times: into the source cluster and into a new one with three
sites, repeated, killed and repeated, killed and resumed. Each time every debit had exactly one credit.
