# What counts toward a procedure's timeout

## Problem

The limit of 1 s was wall time. On cold, saturated nodes the first call of a correct procedure passed it, which ended four
loads of 100 and 1,000 processes ([scale.md](scale.md)); the loader hid that with a retry. `PROCEDURE_TIMEOUT` is final for a
client, and three of them make a message a dead letter, so a stalled disk or a paused process could do that too. The same
check also refused conditional writes, which run no user code. No test reached it: the simulator runs a job in one step and
only delays its result.

## Options

| Option | Verdict |
|---|---|
| A longer limit | Any limit is passed by some stall, and a hung procedure blocks its group for as long |
| CPU time only, and a long wall limit with a retryable refusal | A handler that deadlocks or waits on a socket would be retried for ever, block its group each time, and take a thread each time |
| Wall time less the run-queue wait of `/proc/PID/schedstat`, and less timed store reads | Two clock reads for every row. It also charges the workers that wait for the class loader's lock while its holder has no processor, and a cold node starts many first calls at once |
| CPU time, plus the ticks at which the worker is blocked outside the store and the class loader | Chosen |

Only the last was built. A call that is not still running at a tick, every 200 ms, costs nothing. A stack is read only from a
blocked thread, which does not have to be scheduled for that. Ticks are counted and not timed, so a pause of the process is
one tick. A write without a procedure never times out.

A call that gets neither kind of time for five timeouts is refused with `OVERLOADED`, which clients and queues retry, so
that its group can go on. That limit is on time without progress and not on wall time. Otherwise endless loops that share a
core would each be refused before their second of CPU time, be retried, and multiply.

`ProcedureTimeoutTest` blocks a procedure inside class loading on a real node. Before the change, its call was refused and its
message became a dead letter. Without the loader's retry, 24 cold nodes on two vCPUs then loaded 1,500 groups with no refusal of that kind.

## What remains

- The CPU time of interpreted code is charged. That of class loading [no longer is](bugs/first_call_times_out_loading_classes.md).
- A call that waits for a static initializer in another thread shows as runnable, so it is never charged. If that initializer
  never returns, later calls get `OVERLOADED`, as do all calls of a procedure that has 128 hung ones.
