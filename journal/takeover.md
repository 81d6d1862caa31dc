# Takeover and hand-back by shard

## Problem

Most requests of an outage are the first to their group. The successor asked a majority for each such read, and ran `Prepare` before each
such write, for the whole outage. The returning home paid an election for each group again ([failover.md](failover.md)).

## Design

There are two independent mechanisms. Both ride on the lease request and its reply, so there is no new message.

### Terms: leading without `Prepare`

[first-write.md](first-write.md) lets a restarted leader resume its round, because only its own incarnations lie between the two ballots.
Terms extend that to another site.

- A ballot's **origin** is the site that won its round by `Prepare`. Ballots are ordered by (round, origin, **term**, member, incarnation).
  Term t of origin o belongs to site (o + t) mod 8, as views rotate in Viewstamped Replication. So term 0 is the origin's own, the origin
  needs no field, and the first release's ballots keep their order.
- A voter durably holds one term for each (shard, origin), and refuses that origin's ballots of lower terms, in every round. Raising a term is
  always safe. So the tables are merged by maximum in every lease request and reply, and a joining member copies them.
- A grant reports the grantor's durable terms. Its change list is read after them, so it has every accept of a lower term that will ever be.
- The holder of term T leads a group in ballot (r, o, T) with no `Prepare` if its accepted ballot has round r and origin o; its promise is
  lower than the new ballot; it has no tail and no mark; and a majority has granted with term T and with the group's changes.

Proof. Let A be the accepted ballot, B the new one, and x the end of the log. The replica's log covers what A adopted, so no ballot below A
chooses x+1. Every ballot from A up to B has round r and origin o, and a lower term or an earlier incarnation. A majority that accepts x+1 in
one of them includes a grantor, who accepted before it refused, and so listed it. Then the group would be marked or have a tail.

The hand-back is the same step: the home starts its next term. A site that runs `Prepare` uses its next own term, so no site is locked out.

### Substitutes: reading without a placement change

- A placement names a **successor**: the full site nearest to the home. Every voter lists to it what it misses: with its grants, or in its
  backlog while it is down.
- A node that misses a site's replies asks for grants as that site's **substitute**. Such a grant also lists the recent accepts of the groups
  that the site reads and whose successor the holder is. It counts once the holder has read its backlog as far as the grant says.
- With a majority of those, the successor follows the local read rule of a reader.
- While such a grant may be in use, the grantor names the substitute in every `Accepted` of those groups, whoever leads. The leader then waits
  for it as for a reader, where a voter that does not name it has no time left. A restarted grantor names every successor for one lease.

Nothing of this is durable, and nothing is revoked: the successor stops asking, and its grants end. The home stays a reader of its idle
groups, with no grants and so with no delay. When it returns, it reads them locally as soon as it has its leases.

### Who starts a term

The nearest site to a suspected origin does, unless another peer still has a link to that origin. The origin does when it has had a majority
for a lease duration. A node that has just been cut off or paused does neither, since it suspects everybody.

## Options

| Option | Verdict |
|---|---|
| One ballot for the shard, above every group's | It is also above a rival's finished `Prepare`, so voters would have to list every group that they have promised to another site. The model's `BALLOT_ABOVE_RIVALS` breaks agreement in 11 steps. With terms, the rival is higher |
| `Prepare` and `Accept` in one message | Needs Fast Paxos's recovery ([first-write.md](first-write.md)) |
| Overwrite whatever the leases do not show | Agreement would depend on clocks |
| The successor as a permanent reader | Every commit would list to it and wait for it, and its failure would stall its neighbors' groups |
| A durable reader record for the shard | Needs a revocation, a wait, and a copy at each join. A grant ends by itself |
| Terms by member, not by shard | One node's shards have different successors, which would compete |

## The model

`TakeoverModel` has one group, and any delay, loss or repetition of an accept. H is the home's ballot, T the takeover, B the hand-back, and
R a rival's election in the same round. Every search below finished with no violation.

| Voters | Ballots | Positions | Reads | A voter is replaced | States |
|---|---|---|---|---|---|
| 3 | H, T, R (the quick test) | 1 | Yes | | 197,337 |
| 3 | H, T, R | 2 | Yes | | 6,086,701 |
| 3 | H, T, R | 1 | Yes | Yes | 930,448 |
| 3 | H, T, B | 1 | Yes | | 25,411,634 |
| 3 | H, T, B | 1 | | Yes | 1,543,077 |
| 3 | H, T, B, R | 1 | | | 5,445,779 |
| 3 | H, R, and a second round with its takeover | 1 | | | 104,915 |
| 5 | H, T | 1 | Yes | | 2,968,459 |

H, T, B and R with a replacement did not finish. The first model let an election outlive its epoch, and found that bug in itself. All 14 faulty
variants are caught. A fifteenth, which takes the round from the promise, showed no violation with three voters and was left to
`RestartScenarioTest`. Not modeled: incarnations, placement changes, the delay of a lease reply, and a disk's rollback. The simulator has those.

Fifteen builds of the real code each lacked one clause. `TakeoverScenarioTest` first caught nine, and the other six after I had rewritten
it. Three of those had passed because the group got its mark another way, once from the test's own first read.

## What went wrong

- **A repeated `Accept` named too few substitutes.** A vote covers the voter's whole log, but took the successors from the message, which may be
  older than a placement change. For readers that was harmless, since no report means "wait". For a substitute it means "no grant". Found by
  reading; a voter now ignores an `Accept` that a later one has overtaken.
- **Two candidates committed nothing.** If they cannot hear each other, one must outwait the substitute, and the other the reader that the first
  has added. In three of four timings no write was answered in 10 s. A leader in a contest now proposes no readers: 24 to 616 of 1,000 writes
  were answered in that time ([election-contests.md](election-contests.md)).
- **One node's suspicion deposed a healthy home** in all its groups. Hence the rule about links.
- **Under overload the substitute asked a majority for every read,** up to 12,000 a second. All that it had missed went to its backlog, which
  kept growing, so its latest grant never counted. A responsive successor now gets those changes with its grants. In an overloaded run at half
  that rate it then asked for at most 11 a second.

## What it costs

Followers no longer leave the successor to the leader's list, and a failed home stays a reader. So every voter lists each entry that one
of those two misses. A group drops the site at the fifth such entry, which bounds the lists.

## Measured

`bench outage --outage-site c --groups 300000 --median-messages 1 --rate 70000 --warmup 12 --cut-after 4 --cut-duration 15 --duration 34`, with
five nodes on an otherwise idle machine of 32 vCPUs. Three runs each, alternating, of c03d105 with and without the first version of this
change. That is before the new data path and before the fixes for the backlog and for contests. The host was busy in the first run with the takeover.
No request failed, and every answer was right.

| In budget: all, and `write` | Without | With the takeover |
|---|---|---|
| Before the cut | 99.9, 99.4%; 99.9, 99.3%; 100, 99.9% | 99.9, 99.2%; 100, 99.9%; 100, 99.8% |
| From 3 s after the cut | 83, 71%; 87, 78%; 90, 85% | 87, 74%; 98, 94%; 95, 91% |
| The first 10 s after the heal | 90, 81%; 91, 84%; 92, 85% | **80, 58%; 87, 72%; 90, 78%** |
| All, in the last 3 s | 96 to 97% | 99% |
| Stall of the site's groups | 3.5, 2.9, 2.3 s | 3.0, 2.5, 2.6 s |
| Slowest request to the others | 1.6, 1.1, 0.4 s | 2.0, 1.1, 1.0 s |
| Catch-up of 91,000 to 100,000 groups | 11, 8, 8 s | 11, 10, 10 s |

At 3,000 a second on a busy machine, one run had 99.97% in budget before the cut, 99.6% from 3 s on (`write` 98.8%), and 99.0% in the worst 10 s
after the heal, with a stall of 2.0 s.

Two runs at 40,000 and 50,000 a second, on a machine that other work had taken to a load average of 90, were far out of budget before the cut. During the
cut and after it, 113,000 and 39,000 requests failed. So a cluster with no spare CPU still fails requests when it loses a site.

## What is left

- **The successor needs 4 to 5 s, not 3,** to work off the failover at this load. Its compiler then takes one to two cores.
- **The first 3 to 4 s after the heal are worse than without the takeover.** I did not find the cause. Three suspects: the returning home is still a
  reader, so commits wait for it while it reads its lists; those lists are longer; and the hand-back abandons the writes in flight and needs an
  election for each group that is still marked. The next trial is to hand back only when few groups are marked.
- The stream, and the hand-back of each shard once it has caught up, came [later](log-stream.md).
- A group that had more than four writes during the outage, or whose successor is not the site nearest to its origin, still needs an election.
