# Where late writes wait

## Problem

Finding the cause of late writes needed a patched build that stamped every hop, and scripts that joined the stamps of five nodes. Operators had one latency histogram.

## Options

| Option | Result, by reasoning |
|---|---|
| Sampled traces that travel with a write | Exact for each write. But votes are bits in a batch's notice, so they would need a slower path, and the nodes' clocks differ |
| Each node counts the delays of its own stages | Chosen. No wire format changes, and nearly every timestamp was already taken |

A delay costs one increment in an array that only the loop uses. The buckets double from 0.25 ms. Link delays are relative to the fastest recent frame, so they need no common clock.

## Limits

The histograms do not say that two delays hit the same write. `majority` omits the proposals that are in no batch. The stages of the loop, the frames and the WAL count iterations, frames and batches, so one long stall counts once.

## First use

Three sites, 40 ms apart, with `mail` at 36,000 a second. Means: `client_queue` 0.2 ms, `evaluating` 0.9, `peer_frame` 1.3, `wal_sync` 1.9, `loop_iteration` 1.1.
A sync takes about 0.4 ms on that disk, so most of `wal_sync` is the wait for the next iteration.
