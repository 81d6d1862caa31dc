# The local cluster, its proxy and the launcher

All figures are from a 32-core machine that other builds were using, at a load average of 45 to 75. They bound the
costs from above.

## What a cut does to a TCP stream

The links carry TLS, so a stream with a gap is corrupt, and a real partition is silent.

| Option | Verdict |
|---|---|
| Reset connections at the cut | Rejected without a trial. Nodes would learn of the cut at once, and every stall would look shorter than it is. |
| Discard bytes, and reset at the heal | Rejected without a trial. Nothing would ever arrive late. |
| Hold bytes, and release them at the heal | Chosen. It is what retransmission does, and it delivers old frames to a node that has moved on. |
| `tc netem` in network namespaces | Needs root, and the demo must not. |

A cut pipe stops reading after 256 KiB, so the sender sees backpressure. A connection that is opened during a cut reaches
its target only after the heal, and never if the caller has given up. One difference from a real network remains: in a
one-way cut, TCP acknowledgements still flow, so the open direction works until HTTP/2 flow control stops it.

With two event loops and a 30 ms round trip, two connections carried 2,216, 2,466 and 2,302 MB/s. In 300 one-byte
exchanges the round trip was 30.71 ms at best, 31.66 ms at p50 and 40.99 ms at p99. That is under a millisecond per
direction at p50; the machine was oversubscribed, and the tail has not been measured on an idle one.

The proxy is controlled by a file that it polls every 10 ms. A TCP port would be open to other users, and a Unix socket's
path is limited to 108 bytes. The file also lets a restarted proxy keep its cuts.

## Ports

Addresses are in the shard map, so a node must keep its port. Ranges come from below the ephemeral ports, where no
outgoing connection can take the port of a killed node. The proxy's own ports reserve the range, and its bind decides
between two clusters that choose one range at once. If a stopped cluster's range is taken, it listens elsewhere and
reaches its old addresses through `dial_addresses`.

A running node cannot learn a new dial address, so a node that is added later would bypass the proxy. Two spare slots per
site are therefore routed from the start.

## Processes that end with their owner

A shutdown hook does not run after SIGKILL, and a paused node cannot notice that its standard input has closed.
`PR_SET_PDEATHSIG` misses a node that another CLI call restarted. So a shell blocks on a pipe from the owner, and kills
whatever the pid files name when the pipe closes. A test pauses a node and kills the owner.

## Repeating `init`

"Give the map to every empty node" is unsafe: a node that lost its disk is empty too, and would vote again under its old
member id. `init` keeps a progress file while it is unfinished, and without that file it never initializes a node beside
initialized ones. One case is left to the node's own comparison with its peers: the acknowledgement is lost, the node
votes, loses its disk, and `init` is then repeated.

## Start-up time

`kopra get` took 2.4 and 2.6 s (2.7 s of CPU), and `kopra --version` 0.5 s. A dynamic class-data archive cut `get` to 1.4
and 1.7 s, but writing it added 1.5 s to one command, and every later run printed a module mismatch error because of
`--enable-native-access`. It is not in the launcher. With the archive, about 0.35 s of the rest was the signed Bouncy
Castle provider, which is loaded while the client's TLS context is built and cannot be archived.

## Wrong guesses in the tests

- With three sites killed, a test waited for the two survivors to suspect six peers. They suspect eight, because a node
  that reports no majority is suspected too.
- After `set-placement`, a test waited for the new home to lead. A home takes the lead only when a request
  arrives at its own site: with writes from site a alone, site c led for three minutes and 400 commits.
