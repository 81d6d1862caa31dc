# Several members on one machine

## The problem

A process has one event loop, which is full at about four cores of total work. An operator of a 32-core machine had to write eight configurations, divide the memory by hand, and knew that
all eight would count the same free disk space. The assignment also took them for separate machines. [Several loops in one JVM](several-loops.md) were no cheaper than several processes.

## The design

A **node** is one machine and one `kopra start`. A **member** is one process, with its own port, WAL and store. The members of `a1` are `a1`, `a1+1`, `a1+2`. These choices come from reasoning:

| Question | Choice | Rejected |
|---|---|---|
| Who starts the members? | The first member, with its own JVM options, which the launcher has sized for one share | A supervisor JVM is one more process, and a node with one member would pay for it or take another path |
| A member fails | The whole node exits, and its service manager restarts it. A sibling halts when its standard input closes | Restarting one member needs a second restart policy, and hides a port conflict in a loop |
| How does the map know the machine? | By the name | A `host` field would have to pass through `init`, `add`, `replace` and admission, and could contradict the name |
| Ports | 100 apart | Consecutive ports collide with a metrics port one above the node's |
| Free disk space | Each member counts an equal share, against a whole reserve | With only a larger reserve, each would leave room for its own compaction alone |
| The default count | One for every four cores and 4 GiB, from 16 cores on. Existing data fixes the count, so an upgraded node has one | Converting in place would move most of the data within one disk |
| A node on a loopback address | One member, since it shares the machine with its cluster | |

The [assignment](assignment.md) gives member *i* of every node the same slice of the shards, and spreads only between nodes. With one node in each site, a member thus has four peers and one voter set, as before.

`kopra cluster` starts each member itself with `--member-index`, so that it can pause and kill them without process groups. Its default is one member for every three cores of a node's share, at most four:
two with five nodes on 32 cores, which leaves cores for the proxy and the generator.

On 32 cores, one member is cheaper while the cluster is healthy: 9.5 cores against 14 to 17 at 200,000 a second. But it [fails requests](outage-cost.md) when a site is cut off, where two and three did not. So the default stays two.
The default for a dedicated machine is not measured.
