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

- A placement names a **successor**: the full site nearest to the home. Every voter lists to it what it misses, in its backlog.
- A node that misses a site's replies asks for grants as that site's **substitute**. Such a grant also lists the recent accepts of the groups
  that the site reads and whose successor the holder is. It counts once the holder has read its backlog as far as the grant says.
- With a majority of those, the successor follows the local read rule of a reader.
- While such a grant may be in use, the grantor names the substitute in every `Accepted` of those groups, whoever leads. The leader then waits
  for it as for a reader, where a voter that does not name it has no time left. A restarted grantor names every successor for one lease.

Nothing of this is durable, and nothing is revoked: the successor stops asking, and its grants end. The home stays a reader of its idle
groups, with no grants and so with no delay. When it returns, it reads them locally as soon as it has its leases.
