# rollback_with_repeated_clock_reuses_positions

Ended in 0.6.0, where [history ids](../history-ids.md) replace position jumps.

**Found by** a model that checked the argument in [rollback_jumps_positions_backwards](rollback_jumps_positions_backwards.md), and shown by a unit test. It was not run on real processes.

**Symptom.** All disks are restored from a copy, and the controller's wall clock has gone back too. New positions can then be those of lost commits, so a write with a lost base position can commit.

| The clock at the new jump shows | Lost commits in one group that reuse needs |
|---|---|
| The same second as at a lost jump | One |
| `n` seconds after that | `n` million |
| Up to 10 s before the copy's last jump | A million |
| The true time | More than one for each microsecond, which no group reaches |

The earlier argument missed the first row. It takes a host with no hardware clock and no time server, which restores its time from the copied disk, and boots from it twice with the same delay.

**Cause.** The offset is a function of the copy and the time in seconds.

**Why it stays.** With the same disks and the same clock readings, only randomness can separate two histories. None of these options was built:

| Option | Fault |
|---|---|
| A random part of `r` positions | Two jumps with correct clocks, less than `r` microseconds apart, lose their order and can then collide. The present rule is certain for them |
| A random part of 10^12, which makes a collision negligible | After most rollbacks within 12 days of a jump, positions can go back |
| The time in milliseconds | It only makes the first row rarer. A jump would no longer keep the last six digits of the log position |

**Remedy.** Set the clocks before starting nodes on restored disks.

**Test.** `MapEditorTest.twoJumpsFromOneRestoredMapDifferIfTheClockRepeatsASecond` is expected to fail.
