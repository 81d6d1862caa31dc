# k28_erasure_waits_for_lost_transaction

**Found by** a fault campaign, in which `kopra node erase-deleted` took 10 minutes after a partition.

**Tried** on a real node. With one open read-only transaction, the command had not returned after two minutes.

**Verdict: a limit.** A pin is a snapshot of the whole store, so the files that hold the deleted rows stay until it ends. A node cannot tell a lost transaction from one that is idle, and ending
it would fail a correct program. The Java client now [loses far fewer pins](timed_out_reads_leak_pins.md), and those of a closed connection end after 30 s.

The same report said that the queue of bulk writes drops timed-out waiters only when a permit is released. `LargeWrites.removeExpiredWaiters` now does so on each tick.
