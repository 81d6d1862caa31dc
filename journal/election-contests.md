# Candidates that displace each other

## Problem

Simulator seed 1050487, one of 100,000, ran 1,680 rounds on one group and committed nothing, with no fault left. The committed
placement had the full sites a and b, and the undecided tail made c the home. `canTakeBack` read the tail's placement, so c elected
itself; `chooseLeaderSite` read the committed one, so a and b did. A displaced write was routed again and started the next election
at once.

The design has no back-off because "nodes with the same view choose the same site". This was the third disagreement that the
simulator had found between two rules (seed 23292 and [contention.md](contention.md) have the others). So I wrote down one that no rule
can prevent: the home is dead, and its two successors reach the witnesses but not each other, not even by relay. With a write at
each every 20 ms, **none** was answered in 10 s, after 80 and 79 elections.

## Options

| Option | Verdict |
|---|---|
| A home takes a group back only if the committed placement gives it rows | Kept. It removes the seed's disagreement, and no other |
| Defer to any live owner of the highest ballot while there is a tail | A busy group always has a tail, so it would never return home. Not built |
| Refuse the write, and leave the delay to the client | Queue deliveries and placement changes have no client. Not built |
| **A random delay that doubles, from the third election at one commit position** | Kept |

The delay is at most 0.2 s at first, and 3.2 s after four doublings, which exceeds the lease that a winner may have to wait out. Writes
wait at the candidate meanwhile, and are routed again as soon as anybody commits. An ordinary failover never reaches it.

In the scripted case 443 of the 1,000 writes are now answered within the 10 s, after 18 elections at each site, and the rest afterwards.
That is progress and no more: the two sites still take turns, since neither can forward to the other.

## The opposite fault: no candidate

Seed 3108098 (at 32b060a) left the shard map's group without a leader for good. Two of its three full sites lost their disks just after its
first entry. The third had missed that entry, and nobody told it: a witness leaves that to the leader's list, and does not query the full
sites while too few could answer. It had also promised a witness, which had dropped out of its election on learning the placement. So it
passed every call to that witness, which had nobody left to pass it to. A client escapes by trying the witness's site; the controller
cannot.

A node that refuses a call for lack of a leader now sends its log's end to the full sites, which marks one that lags. Sending those
queries regardless of who is live would also work, and would cost a message for every retained group throughout every outage.
