# One witness in an outage, and replica limits

## Problem

With a full site down, leaders sent every entry to both witnesses, which stored it until the site returned. One completes the majority. Also, a group's full sites
were always the nearest three, so a central site stored every group.

## Design

`WitnessSkipping` skips each witness outside the leader's nearest ready majority. By the default round trips with c down, that keeps d for a's and b's groups, and b for d's and e's.

| Trap | Rule |
|---|---|
| A witness must fetch all retained entries before it can vote. After ten minutes, a second failure would stall the shared calendar for 300,000 entries | It is skipped only while the group retains fewer than four. The fifth entry changes the placement, and reaches every voter anyway |
| The log stream read each slice from any peer but the successor | It prefers the peers in every leader's nearest majority. For c that leaves only d, which serves three times as many pages as before |
| Sites at equal distances would alternate, and each change costs a fetch | The choice is by distance. A recent round trip must be 5 ms shorter to end the skipping |
| The chosen witness lacks the group's stable entries | The accept carries the stable state whenever it reaches a witness |

So three sites log and list such an entry instead of four. After a second failure, a group with a skipped entry needs a hedge and a fetch: under 350 ms in the simulator.

Not built: choosing a as the witness of d and e, which would relieve the successor b. It adds 10 ms to those writes, of the 25 that their budget leaves.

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
