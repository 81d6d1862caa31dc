# A procedure that kills its node

## Problem

On d36893c with `--node-memory 1024`, a queued message to a procedure that allocated more than the heap made three of five nodes
exit, and again after each restart. A 12 MB `mail.import` argument of empty messages did it with no custom jar. Each new leader
retried the message, and a client's failover did the same for a direct call. `ProcedureRunner` caught `OutOfMemoryError`, but
`-XX:+ExitOnOutOfMemoryError` acts first. A call that timed out kept its thread, so 128 of them disabled their procedure.

With three sites only one node may die, a power loss must not make a dead letter, and a healthy call may not pay for a sync or a
round trip.

## Options

| Option | Verdict |
|---|---|
| Count attempts in the log, and give up at three | A round trip for each delivery, and three attempts kill three leaders. With a limit of one, a power loss makes dead letters |
| Keep the running calls in a memory-mapped file | Free, but only the dead node can read it. Its successor retries first |
| Tell the peers from a shutdown hook | There is no hook for `halt`, a crash in native code, or the exit on `OutOfMemoryError` |
| Drop `ExitOnOutOfMemoryError` | The error strikes whichever thread allocates next, and Netty and gRPC swallow it |
| Run every call in a child process | The only complete answer, but every row read becomes a round trip between processes |
| Run **retries** in a child process | Chosen. It needs no record: a resend is already flagged, and a sender knows when it delivers again |
| Instrument the jars' bytecode | Chosen as well. Retries alone still lose one node for each call, and all nodes for one message with many receivers |
| Deliver such a message to one receiver first | A round trip for each healthy fan-out, and the fault may depend on the receiver's rows. Not built; see [below](#new-calls-and-broadcasts) |

Only the two chosen options were built.

## Details that were not obvious

- **A caller's own id is always a resend**, so named transactions would always run in the child. A retry is suspected only within
  five minutes after the node restarted or saw a peer down.
- **A new leader cannot know what its predecessor delivered.** It flags the messages that were over 500 ms old, or as far in the future, when it
  began to deliver. A clock that is behind by just the time of the failover defeats that for one attempt.
- **A node that loses its leadership used to pass a running call on unflagged.** If the call made it collect garbage for seconds, the
  next leader would do the same. It now answers `OUTCOME_UNKNOWN`.
- **A site failure at peak makes thousands of resends.** The built-in mail procedures are exempt unless their argument is large: they
  never exit, and the limits bound their memory. Procedures from jars pay the cost below.
- **The child is shared, so its exit blames nobody.** Each of its calls runs again alone, and fails only if it ends a process that has run
  nothing else.
- **The child times its own calls.** From the node, a cold child looks like a blocked procedure, and three such timeouts after a power
  loss would make a dead letter.
- **Allocation counts include garbage,** so a call that passes the limit restarts in the child and is not refused.
- **An interrupt closes a `FileChannel`,** so a call is never interrupted inside a read, and the flag is cleared before each one. An error
  inside a static initializer would disable the class for good, so those are exempt too.
- **Stack map frames are copied, not computed,** because computing them loads classes that a jar may lack. All 21,065 loadable classes of the
  distribution's jars pass the verifier after instrumentation. Loading them took 47 s instead of 25 s, on a busy machine.

## Results

Five sites, `--node-memory 1024`, `bench mail --rate 200` beside the calls, on a machine with a load average of 50 to 98 on 32 cores. Dead nodes
were restarted after each row. `mail` failed nothing in 200 s, and verified.

| Procedure | Sent as | Nodes that exited | Outcome | Time |
|---|---|---|---|---|
| `System.exit` | Call; message | 0 | `PROCEDURE_FAILED`; one dead letter | 0.1 s; 0.4 s |
| Keeps strings in a loop | Call; message to five sites | 0 | `LIMIT_EXCEEDED`; one dead letter at each | 2.7 s; 4.0 s |
| `new long[1 << 30]` | Call | 0 | `LIMIT_EXCEEDED` | 1.0 s |
| 200 MB of garbage | Call | 0 | Committed, from the child | 1.2 s |
| `mail.import` of 12 MB | Call; message | 0 | `LIMIT_EXCEEDED`; one dead letter | 28 s; 26 s |
| `ByteBuffer.allocate(1 << 30)` | Call; message | 1 | `LIMIT_EXCEEDED`; one dead letter | 3.3 s; 3.7 s |
| `halt` by reflection | Call | 1 | `PROCEDURE_FAILED` | 4.2 s |
| `exit` by reflection | Call; message | 1 | `PROCEDURE_TIMEOUT`; one dead letter | 1.4 s; 4.0 s |
| Scans a 500 MB group | Call | 0 | `LIMIT_EXCEEDED` | 0.8 s |
| Spins; loops on `getValue` and catches everything | Call | 0 | `PROCEDURE_TIMEOUT` | 1.4 s; 4.5 s |
| Sleeps, 200 times at once | Calls | 0 | 200 timeouts, and the next call commits | 3.9 s |

I had expected the child to run out of memory in a second or two. With small objects the serial collector kept going for over ten seconds in each of
the two processes. The child now exits when a collection leaves its old generation 95% full.

1,000 concurrent calls of a jar's procedure took 0.34 s in the node. As suspected resends they took 2.4 s with a cold child, and 0.45 s with a
warm one. So after a failover, applications with their own jars wait up to about two seconds longer for the calls that were in flight.

A second run, with the new transport and store and a load average of about 40, gave the same outcomes and exits in every row. `mail.import` was
refused in 4.4 s and 4.7 s. The 1,000 calls took 0.20 s in the node, 1.4 s with a cold child and 0.36 s with a warm one.

## New calls and broadcasts

Isolating retries left each first attempt in a node. With a reflective `halt` or `"x".repeat(2_000_000_000)`, a client that repeated the call as a new
transaction took the majority with its third call. A broadcast is a first attempt at every leader at once.

| Option | Verdict |
|---|---|
| Isolate a procedure until it has returned often enough | The faults depend on the argument, so the busiest procedure is trusted when it kills. Not built |
| Deliver a broadcast to one receiver first | A fault that depends on the rows passes, and so do many messages with one receiver each. Not built |
| Instrument reflection and the JDK's sized allocations | A list that is never complete. Not built |
| Isolate every call while any peer is down | It would slow five sites in an outage that they can afford. Not built |
| **A request runs in no more nodes than the cluster can lose** | Chosen. It needs no blame, and so no record that a power loss could leave |
| **Quarantine a procedure that ends a new child** | Chosen as well. A file keeps it and heartbeats spread it, so a repeating client costs one node and not two |
| **Isolate for a minute after an unclean stop** | Chosen as well. It ends the loop where no peer saw a resend, as with one site. The minute starts at the first call, which may be a day later |

Attempts are still not counted. A count cannot tell a power loss from a fatal message, and the child can.

A broadcast can hold thousands of fatal calls, and each needs a new process. So at most eight wait to run alone, and a name and argument that were fatal stay out of the shared child for a minute.

Real processes with `--node-memory 1024`. `bench mail --rate 200` ran beside them, failed nothing and verified. Five sites ran on a busy 32-core machine, and three on 4 cores.

| Input | Exits, five sites | Exits, three sites | Outcome |
|---|---|---|---|
| Broadcast to 2,000, of which 20 halt | 0 | 0 | 20 dead letters and 1,980 commits, in 12 to 14 s and 30 to 34 s |
| Broadcast to 30, all with the huge allocation | 0 | 0 | 30 dead letters |
| One transaction with ten fatal messages | 2 | 1 | 10 dead letters |
| A new fatal call at each site in turn, and again after the restart | 1 | 1 | Each refused |
| Four kills of every node, with its disk proof, while handlers ran | | | 480 deliveries, each once, and no dead letter. Here `mail` failed 29 of 16,123 |

A broadcast with thousands of fatal receivers was not run. At about a second for each on each node, it would take many minutes.

Separate fatal requests that reach a majority of the leaders before any has noticed a failure still stop the cluster. Only isolating every call prevents that.

## Cost of a healthy broadcast

The rule slows the procedures of jars; the built-in ones are exempt. Three sites on one 4-core machine got 15 broadcasts to 3,000 receivers, with a handler that
reads and writes one row. These are the core-seconds of the nodes and their children in the third and fourth such round, on three machines. They include about 4 s for the check.

| Handlers run | Core-seconds for 45,000 deliveries | Median |
|---|---|---|
| In the node (8ee1b01) | 8.8, 9.2, 10.4, 8.2, 9.1, 6.0 | 9.0 |
| In the child, with a connection for each call | 23.5, 16.5, 15.2, 19.9, 17.5, 19.8 | 18.7 |
| In the child, with reused connections | 14.5, 11.8, 19.4, 15.6, 13.5, 14.8, 12.4, 12.1 | 14.0 |

So a delivery costs about 0.1 ms more. The last build also had other changes to the write path. The first broadcast of a cold cluster took about a second longer.

## A call that never returns

Its job kept a store snapshot, so `node erase-deleted` could not remove the files that it could read. A cancelled call can start no further read, so the thread that interrupts it now
closes the snapshot once no read is in progress. With a call blocked in `Semaphore.acquireUninterruptibly`, a deleted value was in three files before the erasure and in none after it.
