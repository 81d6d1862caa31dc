# A model of learners and rebuilds

A [join](membership.md) left its site without a vote for the whole copy. Two changes were planned, and [a simpler design](moves.md) was built from them:

- A planned move pre-copies to a learner while the old node votes. Today's join then runs as the cutover.
- A rebuild copies headers and tails, votes, and fetches rows afterwards.

The design protects them with one sentence: "A voter without rows is not intact. It never leads, reads or counts toward the
stable position, and it lets no move, replacement or decommission release a copy." `LearnerModelTest` checks that design by an
exhaustive search, with the search code of the [takeover model](takeover.md). It has one group on three full sites, one move,
writes, elections, trimming, skips, disk losses and one recovery.

| Invariant | Meaning |
|---|---|
| `AGREEMENT` | No position has two chosen entries |
| `DURABILITY` | The highest log of every majority has all acknowledged commits, except those that a recovery gave up |
| `RECOVERABLE_ROWS` | The rows of a voter or former voter, with the retained entries, reach the acknowledged position |
| `CORRECT_ROWS` | The rows of each voter, a promoted learner included, are those of the surviving history |
| `READS_HAVE_ROWS`, `CURRENT_READS` | A node that reads has rows, and a lease holder's log reaches the acknowledged position |
| `NO_SECOND_COPY` | A cutover keeps the pre-copied rows. This is a cost, not safety |

The tolerated failure is one disk loss, and another after the shard is reported as intact. A learner may lose its disk at any time.

## Rules for the implementation

The rules marked **new** were not in the design. Each variant breaks one rule; the last column summarizes its counterexample.
A, B and C are the voters, B leads unless stated otherwise, and A's site moves to the learner L.

| | Rule | Variant | Counterexample |
|---|---|---|---|
| 1 | Forward committed entries to the learner | `NO_FORWARDING` | L copies position 0, and B trims 1. The listing makes L skip, which discards its rows |
| 2 | **New.** Start the cutover only when the learner's commit position is at least every voter's stable position | `LAG_MEASURED_IN_SITE` | B and C trim 1 while A lags. L equals A, and still skips |
| 3 | **New.** Suspend trimming from that check until the activation | `TRIMS_DURING_CUTOVER` | The cutover starts with L at 0, B trims 1, and L skips. A no longer votes, so it has nothing to forward |
| 4 | **New.** Ignore a listed log that lacks the learner's commits, even if its ballot is higher | `LISTING_REPLACES_COMMITS` | L has 1, adopts the empty log of a lagging voter in ballot 1, and skips at the next listing |
| 5 | **New.** A snapshot comes with the source's stable position and retained entries. Its own position is not stable | `SNAPSHOT_POSITION_IS_STABLE` | A leads, and only A has applied 1. L copies it, replaces A and is elected. Its stable position makes B skip. L loses its disk; C has the rows of 0, and nobody has entry 1 |
| 6 | **New.** A learner has no accepted ballot until it copies a tail | `LEARNER_COPIES_ACCEPTED_BALLOT` | A is elected with acknowledged entry 1 in its tail. L gets the ballot without the tail, so its empty log outranks B's |
| 7 | The cutover lists a majority | `CUTOVER_WITHOUT_LISTING` | A and C choose an entry in ballot 1. L accepts another from B in ballot 0 |
| 8 | The listing includes promises | `CUTOVER_OMITS_PROMISES` | A promised C's ballot. L votes for B's older one, and both choose position 1 |
| 9 | The activation waits for the former voter's lease | `CUTOVER_WITHOUT_LEASE_WAIT` | L's vote counts for the site, so B acknowledges 1 while A still reads 0 |
| 10 | A learner counts in no quorum, not even a listing's | `LEARNER_COUNTS_IN_LISTING` | A and B commit 1. B loses its disk, lists C and L, and votes without 1 |
| 11 | **New.** A copy that is retained after the activation is a source of rows only | `RETAINED_COPY_COUNTS_IN_LISTING` | L and B commit 1. B loses its disk, lists A and C, and votes without 1 |
| 12 | A planned move releases the former copy only when its successor has rows | `MOVE_VOTES_AND_RELEASES_WITHOUT_ROWS` | 1 is stable on A and B. L votes without rows, A is released, and B loses its disk |
| 13 | A recovery restarts the learner | `RECOVERY_KEEPS_LEARNER` | L has 1, the group is recovered from C at 0, and L is promoted with the lost rows |
| 14 | It does so whatever the positions are | `RECOVERY_COMPARES_POSITIONS` | L has entry 1 of ballot 1. The survivor has a different entry 1, of ballot 0 |
| 15 | A node without rows evaluates no transaction and serves no read | `EVALUATES_WITHOUT_ROWS`, `READS_WITHOUT_ROWS` | A is rebuilt, and leads or reads. These two only show that the state is reachable |
| 16 | It reports no applied position | `STABLE_POSITION_IGNORES_ROWS` | C skips to 1 and reports 2. B trims 2, so A skips too. B loses the only rows |
| 17 | Status reports the shard as degraded until every voter has rows | `STATUS_IGNORES_ROWS` | 1 is stable on A and B. A is rebuilt without rows, the shard is reported as intact, and B is lost |
| 18 | Fetched rows are at or above the receiver's stable position, checked when they are installed | `FETCHES_ROWS_BELOW_STABLE_POSITION` | A is rebuilt with stable position 1, and installs C's rows of 0 |

`NO_FORWARDING` also omits rule 2. With rule 2 alone the invariant holds, but a busy group may never start its cutover. The model
checks rule 2 and starts rule 3 in one step; an implementation must suspend first and compare afterwards. By reading,
`Retention.computeStablePosition` does not provide rule 3: its wait for all full sites ends beyond `MAX_LAGGING_ENTRIES`.

## Clauses that were unnecessary

Each of these variants keeps every safety invariant in all searched scopes, **one at a time**.

| Variant | Result | Advice |
|---|---|---|
| `ELECTED_WITHOUT_ROWS` | "Never leads" is stronger than needed. Such a leader may commit adopted entries, if it neither evaluates nor trims | Check for rows after the election too: adopting a trimmed log can discard them |
| `MOVE_VOTES_WITHOUT_ROWS` | A planned move may vote before it has rows, if the release waits | It then needs rule 11 in every move |
| `RELEASE_IGNORES_ROWS` | The release needs no check of rows, if the cutover activates only with rows | Together with the previous row it is the counterexample of rule 12 |
| `RELEASE_IGNORES_OTHER_SITES` | A voter without rows in another site need not block a release | Keep the clause: the extra copy can matter beyond the tolerated failures |

The sentence is **insufficient** in two ways. It does not stop a node *with* rows from spreading a stable position that no majority
holds (rule 5). And delaying a release creates a former voter that lacks its site's later votes (rule 11). `ShardRecords.getSourceId`
takes a join's former member for the holder of all votes, so a retained copy needs another field.

Rules 4 and 5 were mistakes in the first version of the model, which the search found. The other variants were written on purpose.
I expected `RELEASE_IGNORES_ROWS` to fail when the successor loses its disk before the release. It does not: that is the one tolerated
loss, and the other replica of the stable majority remains. Rule 16 has no counterexample with one position; it needs two skips.

## State counts

With all rules. The first four scopes run by default, and the others with `-Dkopra.largeModels=true`.

| Positions | Elections | Disk losses | Lease and recovery | First leader | States | Most states of a safe variant |
|---|---|---|---|---|---|---|
| 1 | 0 | 2 | No | B | 15,592 | |
| 2 | 0 | 1 | No | B | 76,608 | |
| 1 | 1 | 1 | No | B | 168,406 | 308,696 |
| 1 | 1 | 1 | Yes | B | 546,948 | |
| 1 | 2 | 1 | No | B | 1,285,128 | 2,281,227 |
| 1 | 1 | 2 | Yes | A | 1,301,458 | 2,151,651 |
| 2 | 1 | 2 | No | B | 6,046,834 | 10,817,721 |

## Not modeled

- Two known hazards of the design. `ShardCleaner` must keep a learner's rows, while start-up quorums must not count the learner, so
  `isStoredBy` cannot serve both. With one site, the system shard's cutover needs `FallbackProposer`, and a former owner on a restored
  disk is its own majority.
- The spread of maps. A map takes effect everywhere at once, except at the lease holder. Checks for a release or for status see the
  true state, never an old report.
- Messages in flight, restarts and unsynced writes. An election, a listing of one source and a snapshot are each atomic, so no chunk or
  forwarded entry arrives after a recovery. The implementation must reject those.
- Five sites, witnesses, placement changes, several groups, a second or cancelled move, and a decommission other than by a move.
- The lease of a node that is presumed lost but runs. A rebuild must keep today's wait.
- The steps of a recovery. It is atomic and starts from one survivor that has rows. A learner is not its source, although it may hold the
  last rows, as a joining member can today.
- Liveness and time. Rule 3 needs a timeout, since a stalled cutover would retain entries without limit.
