# k27_two_fast_clocks_raise_id_floor

**Found by** the model that designed the [transaction ids](../transaction-ids.md), by reasoning.

**Tried** on a real node, with libfaketime. The node's clock and the ids' times were a year ahead for 30 minutes, with 300 writes, and then correct. An id with the
correct time was then refused as too old, so the floor had moved. `kopra put` dated its id as the refusal told it, and committed, and so did 2,000 more writes with later ids.
That their id rows stay is known from the code; no command counts those rows.

**Verdict: a limit.** It needs two clocks that are wrong together, for longer than a quarter of the window. No write fails or runs twice. The effect is one small row for each write
of such a group, until real time reaches the floor.

**Not built.** The floor cannot go back, since the records below it are gone. The group could store how far its floor is ahead of the clock, and expire ids by that shifted time. But a
leader whose clock is behind would store the same shift, and one client with a fast clock could then raise the floor. That trades protection from one wrong clock for space after two.
