# Moving shards

The protocol has no joint consensus. A voter is replaced in two epochs: its successor first copies from a majority that has
durably adopted the first epoch, and votes in the second. The options below were weighed on paper unless they have numbers.

## The copy

| Option | Why not, or why |
|---|---|
| Ship the former member's RocksDB files | Fastest, but one source is not a majority, and a lost disk has none. It would be a second path. |
| Mark every group and let catch-up repair it | Catch-up carries neither promises nor other voters' tails, and takes several messages per group. |
| Stream everything from each of three sources | Rows cross the WAN up to three times. |
| List headers at all sources, pull the difference from the nearest (chosen) | Rows cross once, and inside the site for a planned move. |

Each pulled record only raises a replica. That gave three things without further code: a restart repeats just the listings, a
cancelled move returns to its former member cheaply, and leftovers of an earlier membership are a lagging replica rather than
a hazard. One exception: a process that led a group, lost the shard and got it back could find its own ballot in the copy, and
lead again without entries that it had proposed. The copy raises the promise in that case.

The first plan took the sources one after another. A later source could then have trimmed past the rows just copied, and the
rows would be copied again. Listing all sources first, per page, makes the pulled rows newer than every listed header.

Catch-up reads each chunk of a large group at a new position and needs the entries in between. A joining member does not get
those entries, and with five full sites they are trimmed. So the source holds one store snapshot per pull instead.

A finished copy is recorded on disk before it is reported. Otherwise a restart would repeat it, and the activation could
arrive between the drop of a group's rows and their next installation.

## No stall

Grants to a replaced reader count for its site, which would hold every commit of its groups for a lease duration. But a node
that has adopted the map serves no reads there. Each node therefore tells its previous peers of a new map, and they forget its
grants. Also, a joining site looked long dead to the placement policy, which would have promoted a witness for every written
group. In the scripted move of a leader, no commit takes half a lease duration.

## Who drives

The controller is the first live voter of the system shard, not the leader of the system group: that group does not exist
before the first change, and needs no special placement. It probes the members, rather than have 1,000 nodes report to five.
A first version read the map whenever it took over. That broke a test that counts quorum reads, and was unnecessary: a map
that is committed but not adopted is found by the next change.

That assumed a majority for the next change. In one seed of 5,000, a rebuilt voter's activation was committed, and then the
controller and a second site lost their disks before any other node had adopted it. In the older map only two voters were
left, so nobody could read the newer one. A voter of the system shard that has no majority now adopts the map in the nearest
replica's rows, which is committed too. If no survivor has applied that entry, it takes `kopra node recover`.

Committing on every report produced 118 maps in the 150 s of the first run on real processes, in bursts, and each goes to
every node. The controller now commits at most one per half lease duration. Maps still travel whole; at 1,000 nodes they should be deltas.

A seed in which a decommissioned node read its own removal exposed a way to fork the map: the node refused to adopt that
map, and would have gone on to commit a change to its older one at the newer position. The simulator kills such a process at
once, but the server finishes its iteration. The update now ends there.

## Even load against few peers

The fewest moves take a slice from every node of the site, which makes the new node a peer of nearly the whole cluster.
Exactly equal contiguous ranges move a quarter to a half of all shards. Contiguous ranges with a 5% tolerance let the neighbors absorb a
change. One node added to a site, 4,096 shards, five sites:

| Nodes per site | Mean share | Shards moved | Most peers of any node |
|---|---|---|---|
| 1 | 2,048 | 1,946 | 5 |
| 2 | 1,365 | 1,297 | 8 |
| 3 | 1,024 | 1,263 | 8 |
| 10 | 372 | 1,006 | 8 |
| 50 | 80 | 400 | 8 |
| 200 | 20 | 95 | 8 |

The tolerance was first rounded inward, which at a mean of 20.4 allowed no size below 20, and the last row exceeded the
test's bound of 122.

## A lost majority

If the system shard keeps its majority, the recovery goes through it. A forced map beside a live controller could undo an
activation after the former member had deleted its data. Otherwise one member decides alone until that shard has voters again,
and jumps 2^20 versions to outrank maps that only the lost nodes saw. A group with no rows left gets the best old rows or
none, since otherwise its shard could never finish.

A recovery reuses positions, and since witnesses are left out of most entries, a group whose full replicas are lost goes back
to its last placement change. A message's sequence was its sender's position, so a surviving receiver then took each **new**
message for a duplicate, and acknowledged it unapplied. `receiverAppliesNewMessagesOfASenderWhosePositionsAreReused` showed it.
The shard record now counts recoveries, and the count forms the top 16 bits of a sequence. Moving every group's position far
ahead would also protect clients that hold old positions, but needs a jump that all voters agree on, for groups that no survivor
may know.

## Measured

The cluster and load of [disk loss](disk-loss.md), one run, before the limit on the rate of maps. Adding a second node to a
site (1,946 shards) took 30 s, and draining it 28 s. No transaction failed. In the worst second of those two moves, the worst
site's p99 was 438 ms, against about 160 ms before any fault. About 89% of transactions stayed in budget during the moves, and 95%
80 s later: groups return home only with their next write, and the earlier wipes had displaced many. Recovery from three lost
sites of five, 110,000 groups, took 23 s.

## Which check catches a broken rule

The consensus checker counts votes by member and epoch. Counting by site would call an entry chosen that only the replaced
member and later voters hold. Each variant ran up to 1,200 random seeds.

| Broken rule | Random seeds | Scripted test |
|---|---|---|
| No rows copied | Seed 1, retention | |
| The first source that answers is enough | Seed 8, but only as a move that never ends | |
| A source lists before it has stored its replicas | Seed 26, retention | |
| No rows for a site that was just demoted | Seed 135, retention | |
| Recovery replays a deleted shard | Seed 800, invariant | |
| No tail copied | Missed | Stale read |
| Grants to a former reader forgotten | Missed | Stale read |
| Copied groups not listed | Missed | The reader has no mark |
| No promise copied | Missed | The promise is absent |
| Own old ballot kept | Missed | No new election |
| No wait for a lease duration | Missed | The copy is reported early |

Random faults rarely keep a position undecided, or a node uninformed, for the several lease durations that a replacement
takes. The six scripted tests hold that state on purpose; four of them were added after the first misses.

## Two faults that 100,000 seeds found

**A recovery ignored joining members** (seed 1053938 at bff19e9). A wiped node had finished its copy, and the map that made it a voter
was lost with the next disk. The recovery listed only voters and former voters, so it emptied a group whose rows that node still
had, and the two full replicas differed from then on. In a recovery, joining members are now sources too. They do not count toward
the majority that ends the listing early. Restarting every join from nothing would also have made the replicas agree, by throwing the
rows away. That copy did not wait for a joining member that was down, which the next section corrects.

My first version asked at each comparison whether a listing's source held its site's votes. If the site had moved to another member
meanwhile, the listing stopped counting and the site was never asked again, so an ordinary join hung: four of the next 100,000 seeds,
and none of my 4,000. It is now decided when the listing arrives. Its scripted test in `MembershipScenarioTest` came later: a second
site loses its disk after it has answered, and the join never ends if listings are counted at each comparison.

**A committed map that nobody read** (seed 1020252). A node committed a map, acknowledged the command, and lost power before it had
saved or sent it. Nothing reads the system group in a quiet cluster. A restarted node now reads it once.

## Replicas must agree on what a recovery gives up

Giving a group old rows, or none, is the one decision that no log entry records. Each joining member made it alone. Listing the ways
in which two of them could decide differently gave four, of which only the first was known:

| Way | Rule now |
|---|---|
| A joining member with the only rows is down during the copy, and returns with them | It is waited for. The stand-in for a lost node, which may never start, is marked vacant in the map and is not |
| A site has a former voter and a joining member, and only the former was asked | Sources are members, not sites |
| One joining member copies old rows from another, which then drops them when it skips ahead | Only the joining member with the lowest id may give up rows, on listings from one epoch. The next one starts when it is a voter, and copies its result |
| A majority serves writes again while the last member copies. A witness is listed after the full replicas, its stable position is above theirs, and the rows look lost | Rows count as lost only against a stable position from an earlier listing |

Rejected: recording the decision in the group's state and comparing it between replicas needs a new message and a repair rule for
a case that only an operator's command reaches. Never using old rows is simpler, but empties a mailbox that lacks only its last
commits.

The simulator's seeds never lose a majority, since its model cannot say which commits may go. `RecoveryScenarioTest` does, under
writes and further faults, and checks only that the sites agree. The earlier code failed 2 of its first 400 seeds, and the scripted
case of the first row; this code passes 900. The second to fourth ways were found by reading, and have no test of their own.
