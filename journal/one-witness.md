# One witness in an outage, and replica limits

## Problem

With a full site down, leaders sent every entry to both witnesses, which stored it until the site returned. One completes the majority. Also, a group's full sites
were always the nearest three, so a central site stored every group.

## Design

`WitnessSkipping` skips each witness outside the leader's nearest ready majority. By the default round trips with c down, that keeps d for a's and b's groups, and a for d's and e's.
The nearer b is c's successor, and is left out because a is at most 15 ms farther.

| Trap | Rule |
|---|---|
| A witness must fetch all retained entries before it can vote. After ten minutes, a second failure would stall the shared calendar for 300,000 entries | It is skipped only while the group retains fewer than four. The fifth entry changes the placement, and reaches every voter anyway |
| The log stream read each slice from any peer but the successor | It prefers the peers in every leader's nearest majority. For c those are a and d |
| Sites at equal distances would alternate, and each change costs a fetch | In an outage the choice is by distance alone |
| The chosen witness lacks the group's stable entries | The accept carries the stable state whenever it reaches a witness |

So three sites log and list such an entry instead of four. After a second failure, a group with a skipped entry waits for the retry after 500 ms and for a fetch.
A chosen witness that is slow delays commits until it is suspected or goes on standby.

## The first version made an outage worse

It kept the hedge of a healthy cluster, used b as the witness of d and e, and let a receiver of shed blocks reach 90%. `bench outage --outage-site c --rate 200000 --groups 600000`
ran on 32 idle cores, with the cut from 17 to 60 s of 101, alternating with the commit before the successor rule. The new side also had the first version of [admission](admission.md).

| | Before | First version |
|---|---|---|
| Failed, in three runs | 668,833 on a contended host; 408,605; 297,492 | 810,629; 1,067,684; 1,457,763 |
| Failed from 10 to 30 s, in one run | 133,492 | 42,984 |
| Loops of a, b, d and e from 40 to 50 s, in % | 80, 92, 78, 78 | 97, 97, 92, 94 |
| Hedges and fetches a second in that time | 0; 266 | 189; 8,315 |
| Fetches a second after the heal | 300 to 900 | 6,000 to 18,000 |

My reading of those counters: a hedge marked the full b as late for a second, so entries went to the skipped witness too. That lacked the group's earlier entries and fetched them, and was then skipped again.
The fetches made more votes late. The first write after each handover did the same, since it went to every voter. Followers' queries about overdue tails and outboxes added more.
I had expected such a switch to cost no more than logging on both witnesses.

Late votes now do not end the skipping, a new leader's first write skips as the others do, and b is no witness. A receiver stops at 85%, and a node above that takes nothing back.
These went in together, and were not timed one by one.

One cut of c at 5,000 a second on four shared cores then failed nothing, with a stall of 2.2 s. From 3 s after the cut until the heal it had no hedge and no election, and 15 to 40 fetches a second.
That load saturates no node, so it does not show that the regression is gone.

## Replica limits

`kopra site limit-replicas c 50` stores a percentage in the shard map. In the other shards, the site is no home's third full site. It still votes as the nearest witness, so commits
are as fast, and four sites log. With even homes, 50 takes c from 100% of the groups to 60%, b from 60 to 80%, and d from 40 to 60%.

| Option | Verdict |
|---|---|
| Balance by the sites' node counts, by default | Every healthy cluster would log a fourth copy of many entries |
| The operator gives each site's capacity, and nodes solve for the third sites | Depends on all distances and on the homes' sizes, so one tie changes many groups' sites, and nodes would disagree |
| Also replace the nearest site | A failed home's users move there |

The limit repeats every 64 shards. A longer period would relieve only some nodes of a large site, and a shorter one makes more ranges in the term table.
Existing groups keep their full sites. Nothing moves them in the background yet.
