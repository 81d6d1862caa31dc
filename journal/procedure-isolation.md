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
| Deliver such a message to one receiver first | A round trip for each healthy fan-out, and the fault may depend on the receiver's rows. Not built, so a fault that evades the checkpoints still kills each receiver's leader once |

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
