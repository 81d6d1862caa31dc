# Leases that survive one wrong clock

## Problem

In 0.1.0 each of three decisions rested on one clock: the holder's use of a grant, the grantor's report of the time left, and the
leader's wait. A hypervisor can stop all clocks of a guest during a pause, and chrony may slew `CLOCK_BOOTTIME` by 8%, twice the margin.

Reproduced on three real sites: SIGSTOP the leader, cut it off, commit elsewhere, set its three monotonic clocks back by the length of
the pause with an `LD_PRELOAD` library, and SIGCONT. (The library must also interpose `dlsym`, which is how the JDK's linker finds
`clock_gettime`.) Three trials gave 582 stale reads on 0.1.0, and none with this design, on an old connection, a new one, or without
timestamps.

The aim: any one machine's clock may stop or run fast, in any sequence. It must only not run backwards.

## The holder

A read must see what was acknowledged before it was *sent*. So it is enough that the grant was valid then, and the sender has a clock.

| Option | Verdict |
|---|---|
| Ask a majority for every read | 38 ms instead of 2. It remains as `read_policy: quorum`, and for requests without a timestamp |
| The node notices the pause, by a silent network or the wall clock | The first request after the pause can arrive before any such sign |
| Keep the offset between the two clocks, and refuse when it jumps | A connection that is opened after the pause shows no jump |
| The same, calibrated only before the lease request left | This was the plan. But the time from calibration to lease request is then measured by the suspect clock: one that gains 10 s and later stops for 5 s passes. A guest that catches up after one pause and is paused again does just that |
| An anchor before the lease request, and less than one grant before the read | Safe with no use of the node's rate. But a client that pauses for 2 s loses local reads, and with 200 nodes a site most connections do |
| **The same, and the grantor's clock bridges an older anchor** | Chosen. The node knows each grantor's time at the first probe after the anchor, and at the grant. Drift uses up 2% of the idle time, so reads stay local for about a minute |

The evidence is three numbers for each batch or frame (`SenderClock`): 138 to 225 ns and 120 bytes, on a busy machine. A read then
makes four comparisons for each grantor. The node's own check uses the batch's arrival time, so a read no longer calls `clock_gettime`;
it did so twice. On real processes, a new connection read locally after 0.13 s, and one that had been idle for 30 s at once.

- A forwarding node of the same site may share the machine, and stop with it. Its timestamp therefore only orders events, and the
  client's evidence is converted to the receiver's clock.
- A transaction that writes nothing takes the path of a read. `PositionQuery` needed no change: replies never use leases.
- `CLOCK_MONOTONIC_RAW` is not slewed, but stops during a suspension, and so would a client on the same laptop. Lease time adds
  `CLOCK_BOOTTIME - CLOCK_MONOTONIC` to it. Java 17 cannot read the raw clock, so a client that is being slewed counts as a second
  wrong clock.

## The grantor and the leader

| Option | Verdict |
|---|---|
| The leader's timer, then each voter's confirmation | The reader's majority and the commit's can share just one voter. With a fast clock it reports no time left, so the leader's timer checks nothing |
| Require an overlap of two voters | Needs four of five sites to commit, and cannot work with three |
| State each expiry in the holder's clock, which every node estimates | No delay in the common case. But a restarted grantor or holder needs a general rule anyway. Not built |
| **Time counts only as far as a majority's clocks have measured it** | Chosen. One function (`ClusterClocks.measureConfirmedNanos`) serves grantors, leaders and joining members |

A peer's measurement starts at the first probe after the event, and probes share the heartbeats' frames. That can be 0.2 s late, so
a grant now lasts 1.8 s. A leader that waits for a silent reader probes at once, at most every 20 ms. The cost is in a failure, in the
simulator with 40 phases of the heartbeat:

| From the cut to the next commit, ms | 0.1.0 | Now |
|---|---|---|
| A reader is cut off | 1,976 (1,877 to 2,075) | 2,143 (2,010 to 2,207) |
| The leader is cut off | 2,024 (1,928 to 2,121) | 2,236 (2,103 to 2,332) |

## Checks

Each faulty variant removes one rule. The counts are of seeds 1 to 1,000; the correct build passed 2,000.

| Variant | Scripted tests that fail | Seeds that fail |
|---|---|---|
| The holder uses only its own clock | 5 | 58 |
| The anchor may follow the lease request | 1 | 41 |
| The holder's clock bridges an old anchor | 1 | 1 |
| The leader's clock ends the wait | 1 | 7 |
| The grantor's clock ends its grant | 1 | 2 |

The simulator stamps a request when the node takes it. That is the latest possible sending time, so the `stale read` check did not
change. The `commit rule` check asked whether a grant was valid by the holder's clock; it now adds the time for which that clock stood
still. Fast clocks were tested only in the simulator.
