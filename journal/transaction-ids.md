# Transaction ids

## Problem

A resend must return the first position and result through any site, after any leader change. So the record of each id
is replicated state. Three things make that awkward: the typical commit cannot afford a store read, the records must be
deleted eventually, and deleting them needs a clock, which may step by a year on a client or a node.

## What was built

- One row per id, holding the encoded response. For an optimistic commit that is a 17-byte key and 2 to 6 bytes.
- The group's state holds the highest id time. An id above it is new, and needs no lookup.
- The state also holds a floor. An id at or above the floor has its row if it was executed; an id below it never
  executes. That rule alone prevents a second execution, and it uses no clock.
- A refused resend is recorded in the log, because the first copy may still be in the network and could succeed later.
  The exception is a base position below the current one, where no copy can commit.

## When the floor rises

| Option | Result |
|---|---|
| Leader's clock minus the window | Rejected by reasoning: one node that is a year ahead expires every id |
| The lower of the leader's clock and the id's time, minus the window | Survives a step on either side. It fails when both step, which is what happens to a client on the same host as a node. With this rule put into the code, the "both a year ahead" case of `TransactionIdsTest` fails and the other five pass |
| The same value, but applied one rise later (chosen) | A step moves only the pending value. If the clocks return within a quarter of a window, the pending value is lowered again and nothing expires early. It costs one more field in each entry |

The value is also bounded by [a majority's time](bugs/k27_two_fast_clocks_raise_id_floor.md). If all these clocks stay wrong for longer than that, the floor does move a year ahead. The group still accepts writes:
`TRANSACTION_ID_TOO_OLD` names a time that it accepts, and the client makes a new id for a first copy. Id rows then
accumulate until real time reaches the floor.

The time that the refusal names was first meant to be the floor. An id created at the floor is deleted by the very next
rise, so its resend would be "too old" at once. The refusal names a recent time instead, and a first copy that is below
the pending floor is refused for the same reason.

A rise is one range delete, and needs both a quarter of a window and 32 ids since the last one. With time alone, a
mailbox that is written once an hour would pay a range delete on every write. At one commit a second the test counts
30 to 40 range deletes in 6,000 entries, and 600 to 900 rows for a window of 600.

## A shortcut that was not taken

On a hot group ids arrive out of order, so most are below the highest time and need a lookup. An unflagged id could skip
it unless a flagged id at least as new has been seen. That relies on every client setting `is_resend`, and a client in
another language that forgets it would apply a write twice. The lookup stays.

## Cost of evaluation

One thread, rows in a `TreeMap`, effects encoded; three runs of 500,000 calls on a loaded 32-core machine. Store reads
are not included.

| Call | µs per call |
|---|---|
| Optimistic commit of 4 rows, 1.3 KB | 0.59, 0.39, 0.62 |
| Procedure with 2 gets and 2 puts | 0.99, 0.64, 1.05 |
| Conditional write with a range condition, a counter and a numbered row | 1.32, 1.39, 1.50 |

The goal of 50,000 calls a second on one group leaves 20 µs, so the store reads decide it, and the evaluator was not
tuned.
