# Cold and deoptimized JVMs

[procedure-timeout.md](procedure-timeout.md) has the one case in which a cold node gave a wrong refusal.

## What an outage does to the compiled code

`-Xlog:deoptimization=debug,jit+compilation=debug` on five nodes, through one cut and heal at 6,000 a second, showed 1,260
discarded methods against 25 in 15 quiet seconds. Of those, 83% were `unstable_if`, a branch that the profile had never seen, and
13% were a new receiver class. No method had more than 15, three on each node. The list has Netty's TLS and flow control
(a peer stops reading), the generated `writeTo` of every message with a new field or case, and most of the protocol.

I had expected a few huge compilation units at the dispatch methods, and planned `dontinline` directives there. With the traps
spread like this, mostly in code that is not ours, a list of methods cannot help, and I did not try one.

## Options

`bench outage` at 12,000 a second on 879dd19, each cluster with its generator on 8 vCPUs, four clusters at once on an otherwise
idle machine. The generator had the JVM's defaults. The host was busy in run 1. CPU seconds are of all five nodes; "cut" and
"heal" are the 20 s after each, and the share in budget is of the first 10 s.

| Options | Run | C2 in the first 70 s | Last cold second under 95% | C2: cut, heal | Discarded: cut, heal | In budget: cut, heal | Loop, other threads in 15 steady s |
|---|---|---|---|---|---|---|---|
| The JVM's defaults | 1 | 113 | 37 | 26, 19 | 640, 392 | 82, 89% | 15.6, 37.5 |
| | 2 | 89 | 17 | 27, 18 | 669, 468 | 85, 92% | 15.6, 36.3 |
| Both trap limits 0 | 1 | 84 | 29 | 9, 7 | 56, 45 | 89, 92% | 17.4, 38.9 |
| `PerMethodTrapLimit=1` | 1 | 108 | 31 | 20, 13 | 454, 255 | 73, 78% | 15.7, 36.9 |
| Less inlining | 2 | 40 | 8 | 12, 10 | 645, 453 | 91, 93% | 15.9, 37.7 |
| Both of the last two | 2 | 43 | 10 | 13, 9 | 562, 275 | 92, 93% | 16.3, 38.8 |
| Trained profiles | 1 | 65 | 30 | 7, 8 | 49, 146 | 90, 90% | 16.5, 38.5 |
| | 2 | 53 | 7 | 7, 6 | 55, 90 | 93, 96% | 15.4, 35.9 |

Less inlining is `FreqInlineSize=120`, `InlineSmallCode=1000` and `MaxInlineLevel=9`. These are one or two runs each, so the counts
and the compiler's time decide, and a few points of the share in budget do not.

- **Trained profiles** (JEP 515) remove as many traps as a trap limit of 0, and keep the compiler's other speculation. They need a
  training run that has outages, on the JDK and jars that will use it. That is `kopra create-cache --nodes`.
- **Trap limits of 0** are the default without that cache, because an outage must go well with no preparation. The price is 6%
  here and 8% in [speed.md](speed.md). The generator of `bench outage` has them too.
- **A trap limit of 1** should recompile each method once instead of once for each new branch. It saved a quarter, since most
  methods trap only once anyway.
- **Less inlining** makes each compilation cheaper, and is the best setting for the first minute of a small machine. It discards as
  many methods as before, and was not tried at the rates where that matters most.
- **`-XX:-UseInterpreter`** should turn off only the branch traps. One node at 2,000 a second had 13 in a cut and a heal against 211, but it was
  still compiling after two minutes, with 20 to 40% in budget throughout. I did not pursue it.

The training above ran five recording nodes at 10,000 a second. The command records one node at 2,000, beside four that use only
C1, so that it fits two cores. One node of three with that cache, on two busy vCPUs at 2,000 a second, discarded 20 methods and
compiled for 4.6 s through a cut and a heal, against 211 and 13 s for an earlier build without it. It listened 1.9 to 2.3 s after its launch, against 3.0 and 3.8 s.

The training run must not have the trap limits: optimized code records no profile, so only a trap shows it the new branch.

The steady cost of the profiles is known only from the table (+4% and -1%); twins were not run.

What remains: code that only an outage makes hot is still compiled then. JDK 25 caches profiles and not machine code, so a cold
node still needs about 11 CPU seconds of C2. The profiles are those of `mail`; other procedures warm up as before.

## Start-up of the command line

`kopra get` loads 5,100 classes, of which the JDK's own archive has 1,350. The time is spread evenly over picocli, YAML, TLS,
Netty, gRPC and protobuf, so there is no one step to remove. On two busy vCPUs, in rotation:

| Option | `kopra get` | Cost of creating it |
|---|---|---|
| None | 3.3, 2.7, 2.7 s | |
| A dynamic class-data archive | 1.7, 1.8, 1.3 s, and errors about `--enable-native-access` | 3 s more for one command |
| An AOT cache | 1.8, 1.2, 1.1 s | 10 s more |

With `kopra create-cache`, the medians of five runs were 1.1 s against 2.1 for `get`, 1.0 against 1.9 for `put`, and 1.2 against 2.0 for
`status`. `--version` stays at 0.65 s: picocli's class files are too old to be cached.

The command is explicit. Training in the build would slow every rebuild. Training on a user's first command would make that
command slow, and learn nothing if it were a usage error. Training in the background would leave processes behind a command that
has returned.

A cache's name is a hash of the paths, sizes and times of the JDK and the jars. The JVM should check that itself, but some builds of
JDK 25 run the stale classes (JDK-8377932), and the others print errors at each start.

## `kopra status` at 1,000 nodes

A channel and its TLS handshake cost the CLI 4.5 ms of CPU; a call on an open channel costs 0.3 ms.

| Option | Verdict |
|---|---|
| Read what the nodes know from heartbeats | A node has only the few peers that share its shards, and heartbeats lack most of the output |
| Nodes push their status to one node of each site | Traffic and connections all the time, and old data |
| One node asks all the others | The 1,000 handshakes move to a node that serves users |
| One node in 32 asks its batch, within its site | Chosen. 35 handshakes for the CLI, and 32 on a thread of its own for each such node |

A node that its batch does not report is then asked directly. So the failures in the output are the caller's own, as before, and
an older node needs no special case. The price is that a silent node delays the answer by up to twice `--node-timeout`. The console
keeps its connections, and so still asks every node.

Against one real node and one process that imitated 999, with the CLI on two busy vCPUs, `status` took 5.3, 5.7 and 4.2 s before;
2.9, 2.3 and 2.7 s after; and 2.0, 1.4 and 1.8 s with the cache. The output was identical. The imitation answered its batches at once, so
only the real node's batch was on the path: 0.55 to 0.65 s, and 1.1 s the first time, when the command took 4.2 s. This has not been measured on
1,000 real nodes.

## A restarted node's clients

A client went back to its own site's node as soon as that answered a probe, with all its traffic. The node was still starting, and then
interpreting. `SlowStart` now allows four requests in flight there, doubles that each second from the first result, and sends the rest to
the next site. A share of the traffic that rises with time was the alternative. A limit adapts to how slow the node is, and never diverts a
quiet client. Many clients can still add up to a flood, since each has its own limit.

`mail` at 6,000 a second, c1 killed and restarted; one run each, on a busy machine whose load differed:

| | Worst second's p99 at site c, once the node listened | Seconds under 95% in budget from then on |
|---|---|---|
| Before | 1,425 ms | 7 |
| Slow start | 279 ms | 2 |

The node now decides that itself, and `SlowStart` is gone ([slow-machines.md](slow-machines.md)).

## A default that needs no cache

The cache was an optional step of three minutes, and without it a node paid for every branch. On each of six small machines, four nodes of one site ran at the same time with
different options, each at 3,500 `mail` transactions a second. These are the means; one site has no replication.

| Options | Loop, % of a core | C2 seconds in the first two minutes |
|---|---|---|
| Every branch, the former default | 28.0 | 15.1 |
| The JVM's defaults | 25.8 | 17.5 |
| Less inlining (chosen) | 25.5 | 8.6 |
| Less inlining and `-XX:-C1ProfileBranches` | 26.8 | 11.0 |

The last row was my attempt to turn off only the branch traps: without branch counts, none looks untaken. It kept half of the cost. On 32 quiet cores at
200,000 a second, the JVM's defaults gave 25,600 transactions per core-second against 22,400 with every branch, in one run each.

| Option that was not built | Why |
|---|---|
| A cache in the release | It needs the same build of the JDK |
| Training in the background of the first start | It took 520 CPU seconds, and the node that pays gains nothing until its next start |
| A rehearsal inside the node, on a temporary cluster | It competes with the catch-up, and its profiles would decide the code for the real traffic |

The price is the recompilation at a node's first outage. Site c was killed at 60,000 a second on five four-core machines, once with less inlining and once with every branch as well. The worst p99 of
a second was 5.9 s against 3.2 s, and both runs stayed mostly under 90% in budget until c was back. The successor's machine lost 43% and 18% of a core to its host before the kill, so that is no sound comparison.

A local cluster with more nodes than processors uses only C1. A hundred optimizing compilers need about 1,000 CPU seconds, and [scale.md](scale.md) found no bad start without them.

| `mail` at 30,000 a second on five four-core machines | In budget |
|---|---|
| One node killed and restarted, three times; 20 s after each start | 99.8, 98.4, 99.5% |
| All five killed and restarted under that load, with less inlining and every branch, and a request timeout of 2 s | 98% after 18 s, 99.6% after 20 s |
| The same twice with a timeout of 10 s, so with a backlog, on a later build | 98% after 22 s; 96% after 30 s |

A cluster that has only been loaded is still out of budget for the first 4 to 8 s of reads. The row of 100 processes was not run with these options.
