# The independent check

The campaign, its workload and its checker were written from the promises, by a model that wrote none of the product, and use
only the public client.

## Can it fail?

Nine deliberately broken builds each failed a campaign:

| Broken rule | Reported as |
|---|---|
| Local reads without leases | `REAL_TIME_ORDER` 61, `READ_POSITION` 61 |
| No marks from change lists | `REAL_TIME_ORDER` 3, `READ_POSITION` 3, `RECOVERY` 1 |
| No wait for readers | `REAL_TIME_ORDER` 19, `READ_POSITION` 19 |
| No adoption of the tail | `DURABILITY` 1 |
| No majority | `MAJORITY` 25, and four other kinds |
| No deduplication | `EXACTLY_ONCE` 608, and three other kinds |
| A stale base is merged | `BASE_POSITION` 297, and six other kinds |
| No high-water mark | `QUEUE` 52 |
| An unknown outcome reported as refused | `REFUSAL` 82 |

## Found by reading, and fixed

- One client's concurrent large reads (500 of 15 MiB), watches of a large change, or pins after large writes exhausted the heap
  of every full replica. Results and pins now have byte budgets.
- `System.nanoTime` stops while a host is suspended, so a resumed reader would have trusted an expired lease. The holder now
  uses `CLOCK_BOOTTIME`.
- The recorded results of resends did not count against a job's byte limit.

## Seven campaigns that failed

Seeds 102 to 104, 202 to 204 and 300 reported `RECOVERY`, all on the first builds that left witnesses out of entries. The check
required every voter to reach the last position, which a witness no longer does. It was replaced: every voter must have a
resolved log, no mark and the same full sites, and the full replicas the last position. The simulator's convergence check and
one watch scenario were replaced for the same reason. Each replacement was reviewed by a model that had not written it. The
seven seeds were not run again.

## Test changes with no second review

- Simulator: the unanswered-request check waits for the longest request timeout; the simulated operator acts on the newest map
  that a running node has; votes are counted by member and epoch; "false data loss" allows a node that is being removed; the
  majority query scenario waits for the witness's accept.
- Processes: the placement test writes at the new home; the three-sites-killed test waits for 8 suspected peers, not 6; the
  other-cluster test uses a free port; two server tests retry `OVERLOADED`.

## One more liveness bug

Simulator seed 23292 at 45dc3ad: with two sites down, each survivor chose the leader by the placement in its own undecided tail,
and the only one with rows passed every request on. The choice now uses the committed placement; with that change alone, the
seed passes on that commit.
