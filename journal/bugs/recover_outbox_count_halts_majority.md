# recover_outbox_count_halts_majority

Found by an independent model testing membership changes.

## How it showed

After `node recover`, senders that came back with a lagging replica's rows halted their leader with `Negative outbox count`, then each
successor, and again after each restart.

## Cause

That of [recover_applies_tail_to_emptied_group](recover_applies_tail_to_emptied_group.md). The tail's state had the outbox count of the lost rows,
while the old rows had more delivery rows, whose receipts took the count below zero.

## Fix

- The tail is skipped, so old rows keep their own state, whose counts match them.
- That state keeps the latest placement. It used to bring back the old one, which the tail then usually replaced. Without the tail, a member that is a full
  replica only in the new placement would have dropped the rows that it had just copied. This was found by reading. The source writes the placement into
  the record that installs the rows, so no crash can separate the two.
- A cluster that 0.2.0 left in the crash loop has the mixed state on disk. In a shard that may have lost commits (`recovery_count`), the count now stops at zero, and a delivery
  row without a payload is passed over. Its message is lost, which a recovery may do. In any other shard both still halt the node, since there they show damage.

Rejected: recounting the outbox. It reads an unbounded number of rows in one write, to save messages that the recovery does not promise.

## Cost

None.

## Tests

`MajorityLossSimulationTest`, and `OutboxDispatcherTest.drainsAnOutboxThatARecoveryOfAnEarlierReleaseLeftInconsistent`.
