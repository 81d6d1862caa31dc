# Slow optimistic transactions

## Problem

Beside one sequential writer, a function of 200 ms committed, and one of 400 ms failed after 24 attempts in 10 s. The leader reserved the group for five
round trips and half a tick, whatever the function needed.

## Options

These were compared by reasoning.

| Option | Result |
|---|---|
| A longer reservation for all | Every client that dies or gives up stalls the group for that long |
| The client renews its reservation | Detects a dead client sooner, but needs a timer and a new request, and still a limit |
| The leader doubles it after each miss | It must recognize the transaction, and each miss stalls the group for nothing |
| The client asks for twice the duration of its last run (chosen) | One field. Fast functions keep the default |

The leader grants at most 3 s, and no more than the request's timeout. That bounds the delay from a dead client. A run that was longer asks for no extension,
which could not help it. A run that ends at a stale read has measured only a part of the function, so the reservation grows over several reruns.

Writes that have waited beyond the default length get as much time as the reservation took before the next one starts.

## Not covered

A rerun that throws or writes nothing sends no commit, so its reservation lasts until it expires.

## Tests

`SingleSiteTest.slowTransactionCommitsBesideASequentialWriter` and `CommitScenarioTest.reservationOfADeadClientEndsAtItsLimit`.
