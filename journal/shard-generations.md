# Shard generations: exactly-once messages after a loss of commits

## The problem

A receiver kept one high-water mark for each sender, and a message's sequence was its sender's log position. A loss of commits repeats positions, so the
time of the shard's last position jump was added to each sequence. An independent model reviewing the design found that this loses acknowledged messages without a trace:

1. Copy the disks of the sender's nodes. Reboot them with the controller's clock a day fast, and send 3 messages.
2. Stop the receiver's nodes, restore the copies, and commit 5 messages. None is applied: all are below the receiver's mark.

Two more losses showed while the tests for it were written:

| Case | Applied | Cause |
|---|---|---|
| The messages are sent after the receiver's nodes have returned | 0 of 2 | Their lost map has the higher version, and restores the lost history's base |
| An isolated leader has an undecided entry. Its peers commit 3 messages and lose their disks. `node recover` commits the entry, and its client gets a success | 0 of 1 | The entry was evaluated before the jump. **This needs no wrong clock** |

## The design

A message is identified by its position, its index, its shard's **generation** and its **proposer**.

- The controller draws a random generation whenever a shard may have lost commits: a majority has started without sync watermarks, or an operator has run `force-start`,
  `recover` or `declare-rollback`. A node that needs one handles no call and no vote until it has it.
- A receiver has one mark row for each sender, generation and proposer. A pending message keeps its generation, so a power loss causes no duplicate. `predecessor` and receipts name it too.
- An undecided entry at a lost position has another proposer than the lost messages, so it is not covered.
- A node that adopts a map of [another branch](map-branches.md) asks for a new generation, and stores that need with the map.
- The outbox's keys are unchanged, since positions still order the messages within one history.

Stored outboxes, marks and backups need no migration. Their messages have generation 0 and proposer 0, and their marks have only the sequence for all proposers.
A shard that had jumped uses its `recovery_count` as its generation until the first draw. Otherwise a group with no entry since that jump would enqueue below a lost mark.

| Option, by reasoning | Why not |
|---|---|
| Refuse enqueues while the map is provisional | Fixes only the first case, and stops all senders while another shard's majority is down |
| A counter instead of a random value | A rollback repeats it |
| The requester's random token as the generation | Built first. A delayed request can be answered a second time, which restores a used generation |
| The last four proposers in one row, and one sequence for all earlier ones | Built first, to bound the rows. It dropped an undecided entry's message after five proposers of a lost history. No bounded mark is exact, since any earlier proposer may be the one that survives |
| All generations in one row | With one site each reboot is a generation, and each delivery would rewrite all of them |
| Give pending messages the new generation | Duplicates after a plain power loss: a delivered message stays in the outbox until its receipt commits |
| Derive a merged map's generation from both branches | Every pair of maps has another result, so gossip need not converge |

**Cost.** Each generation and each leader of the sender adds one row, of 25 bytes plus the sender's id, to each receiver that it sends to. That is at most one row for each message. Those rows
are never deleted, because a restored disk can bring back messages of any generation.

## Tests

`MessageGenerationScenarioTest` has the three cases, of which all failed before, and pending messages of three generations. `MessageGenerationsTest` and `DeliveryMarksTest` cover rows, exports and data format 6.

| Faulty variant | Failing cases |
|---|---|
| Messages have no generation | 7 |
| Messages have no proposer | 1 |
| A map of another branch causes no new generation | 2 |
| A receipt is compared by its position only | 1 |
| A predecessor is looked up only in its successor's generation | 1 |

These counts are from the design with four proposers in a row.
