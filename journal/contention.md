# Contention and saturation on one group

All runs used `bench calendar` on a local five-site cluster, on a 32-vCPU machine whose load average was 25 to 100 from other
work. Each figure is a single run, and old and new builds were not timed alternately, so differences of 10% mean little. The
three changes to turns, reads and overload were first measured together.

## Optimistic transactions

Commits fell from 7 to 4 a second as the offered rate rose from 8 to 500. Every stale transaction retried on its own, and a
turn could go to one that was about to time out. With a 5 s timeout, 500 a second gave 114 unknown outcomes.

One round of turns costs each site a read, a commit and a majority round trip, about 590 ms for the five sites. So 8.5 commits a
second is the ceiling.

| Build | Commits in 15 s at 8, 16, 50 and 500 a second (3 s timeout) |
|---|---|
| A client reruns two stale transactions of a group at once (`RerunPermits`); the leader drops late waiters | 113, 102, 93, 118 |
| Also, no turn is requested in the last second of the timeout | 113, 105, 115, not run |

The first build dipped at middle rates. A commit near its deadline gets a node timeout of a whole second, so that it is
decided, and the leader therefore granted turns to clients that had given up. At 500 a second, that build gave each site 23 to
25 commits, with no unknown outcome, on 0.7 server cores.

The second build released the permit before its backoff. A test showed that this lets every transaction back off independently
again, so the permit is now held during the backoff.

Not built: granting the next turn while the previous commit is in flight. It would save the majority round trip, but the rerun's
read would have to wait for the tail.

## Reads of a write-heavy group

A read copied and decoded every effect that had not reached RocksDB. At 50,000 offered writes a second, home reads reached their
10 s timeout. `ReadBatcher` gives a group with more than 32 such effects, or 64 KB of them, one read job at a time, and extends
one overlay from job to job. At 80,000 offered, home reads then had a p99 of 38 ms in one run and 195 ms in another.

After a leader kill, the slowest read took 2.7 s and the slowest write 2.2 s (3.9 s and 2.4 s in an earlier run). The first
guesses were the forward timeout and a resent position query. The likelier cause is the same decoding: a thousand waiting reads are
released just after a thousand waiting writes commit. With the batcher, both took 2.2 s.

Rejected without building: one decoded layer for each WAL batch, since the depth grows with the store's lag. The `CallTable` budget
was also suspected, and was left unchanged.

## Saturation

`OVERLOADED` commits backed off independently, so each excess commit could be sent about twenty times in its timeout.
`CommitThrottle` holds a group's commits in the client after such a refusal, and sends one for each answer. `DeadlineQueue`
serves those with half of their timeout left first.

| Offered a second | 10,000 | 20,000 | 40,000 | 80,000 | 160,000 |
|---|---|---|---|---|---|
| Committed a second | 9,993 | 19,986 | 39,999 | 50,249 and 55,985 | 44,800 |

At saturation the leader's workers used about 90% of a core and its event loop 23%, so the group's serial evaluation is the
limit. The 11% fall at 160,000 is unexplained; the generator then took 2.2 cores of an oversubscribed machine.

`mail` at 2,000 a second was 99.9% in budget alone. Beside the saturated group it was 98.3% at a load average of 65 and 99.5% at
35; its uncontended writes alone were 92.8% and 97.4%. A cap on a group's tail would leave more room for other groups at the cost
of the peak. It was not built.

## Moving a busy group

Moving a group with 500 writes a second from sites a, b, c to c, d, e stalled it for 4.9 s. A scripted schedule in the simulator
showed a duel. Site c passed its own writes to the new home, which had no rows yet. They could not return to c, so they elected a
or b, while writes from other sites elected c.

| Rule | Elections before the new home's, in the script |
|---|---|
| Before | About 27, over 800 ms |
| A write may return to the site where it started | About 23; c also passes on the writes of other sites |
| While the full sites change, a full site with rows leads unless another full site does (`LeaderChoice`) | 3, over 200 ms |

The last rule is in the product (1ff3e99). It was first reverted, because only its own test and 300 seeds had run on it. It has since
passed 2,000 new seeds and a `verify faults` campaign with 112 placement changes. The move was then repeated on a real cluster, on
eight vCPUs, with and without the rule in turn:

| | Without | With |
|---|---|---|
| Slowest request | 2,359, 2,179, 2,572 ms | 913, 909, 811 ms |
| Elections | 95, 96, 154 | 11, 11, 11 |

No request failed. Sites b and c still elect themselves four or five times each before the new home has its rows.

## Smaller changes

- `PositionMemory` was 23% of the generator's samples as a linked hash map. It is now two flat tables keyed by a 64-bit hash. The
  profile was not repeated.
- A procedure with 128 unreturned calls gave the final `PROCEDURE_FAILED`, so a hung disk could turn good messages into dead
  letters. It now gives `OVERLOADED`, and nothing is recorded.
- `bench-costs` found no large gap between interfaces or group sizes, so nothing was changed for it. A 16 MiB commit still delays
  small commits of other groups by up to 350 ms.
