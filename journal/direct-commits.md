# Commits that go straight to the serving site

## Problem

About 30% of `mail`'s writes come from another site than the home. Each passed twice through the event loop of the client's own site, and was late two to four times as often.

## Design

A node that forwards a commit or a current read names the serving site in the response. The client keeps that in a direct-mapped table of two million 16-bit entries, and sends the group's next commit
to that site's node. A wrong entry costs one forward, whose response corrects it.

| Question | Rule |
|---|---|
| Connections | After 32 commits for one node in 10 s, and at most 64. A light client opens none |
| A failed or refused copy | Every later copy goes through the client's own site. `RetryState` flags it as for any lost response |
| A slow direct link | A probe each second. Commits avoid the link while it is 100 ms slower than its best, since nodes can relay |
| Clock evidence | Nothing new. It is kept for each connection, and a commit that writes nothing asks a majority until its connection has some |
| Turns of optimistic transactions | Their length and order now follow `redirecting_site`. By the receiving node's site, a remote client's turn would end before its next commit arrived |

## Measured

`bench mail --groups 2000 --rate 6000 --warmup 14 --duration 14`, alternating on one cluster on four shared cores. Only the client's table lookup differed. Every run verified.

| | Without | With |
|---|---|---|
| Forwarded requests, reads and deliveries included | 18,216; 18,215; 18,214 | 12,625; 12,518; 12,525; 12,516 |
| Writes in budget | 92; 76; 77% | 77; 94; 38; 84% |
| Server cores | 2.52; 2.67; 2.72 | 2.74; 2.54; 2.80; 2.71 |

So it removes 31% of the forwards with these few groups, and fewer with more. The noise hides any effect on latency or CPU, in either direction: each busy client now has five connections with smaller
batches. That needs a quiet machine.

## Not built

| Option | Reason |
|---|---|
| Direct reads | The leader makes a site a reader by counting its forwarded reads, and only the local node knows that it has become one. Direct reads need both in the client protocol |
| A function from the application that names a group's home | The only way to reach a cold group directly. With 40 million groups, the table helps busy groups, bursts and optimistic transactions, whose read fills it. Most other commits are still forwarded |
| The local node answers with a redirect instead of forwarding | Saves one of its two passes, and sends the payload twice |
