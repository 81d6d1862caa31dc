# stalled_readers_block_large_reads

**Found by** an independent model testing slow clients and the metrics.

**Symptom.** Twelve grpcio clients stopped iterating their `Watch` streams, with 15 MB unread each. The node then dropped every response of 256 KiB or more, to any client, for as long as
they stayed connected. The error blamed the healthy client, and `request_errors_total` did not rise.

**Cause.** A connection with nothing unsent gets one response of any size, so stalled streams can fill the whole budget of 128 MiB. Nothing reclaimed it: their library answers pings, and
`ConnectionLimiter` acts only at a third of the heap. `RequestQueue` recorded each response before `ResponseSink` replaced it.

**Fix.**
- While the node drops responses with 64 MiB or more unsent, `StalledStreamEvictor` resets the gRPC streams whose exhausted flow-control window has not been extended for 10 s. It starts with
  the largest connection, stops below 64 MiB, and logs each. The connection and its other calls go on.
- The 10 s start when the client acknowledges a ping that was sent behind the window's data (`BlockedStreams`). They are counted in checks, so a pause of the node does not count.
- The metrics record the response that the client gets, which also covers a commit's `OUTCOME_UNKNOWN` and a watch's expired certificate. The total limit has its own message.

| Option | Verdict |
|---|---|
| Close the connection whose unsent bytes have not fallen for the longest time, as the report suggests | They fall only when a whole message has left, so this cuts off a slow link in the middle of 15 MB. Not built |
| Measure progress at the socket | A client that polls on the channel of its stalled watch would never count as stalled. Not built |
| Time the window without a ping | On a slow link, megabytes of the window are still in transit. Not built |
| `ServerCall.close` | Its trailers queue behind the unread data, so it frees nothing. Not built |

**Other places.**
- A client that reads nothing from its socket, such as a paused process, is closed by `TCP_USER_TIMEOUT` after 50 s. That covers framed streams, which have no windows of their own.
  A plain socket pair with a timeout of 3 s showed that Linux applies it to a zero window; it was not measured on a node.
- Health and reflection responses counted as unsent even once read: [reflection_responses_stay_unsent](reflection_responses_stay_unsent.md).
- The Java client does not try another site after this error. It retries at the same node.

**Cost.** Large reads can still be refused for about 11 s after the streams stall. A client that consumes less than its library's window update (half of the window in grpc-java) in 10 s looks the same as one that has
stopped. It is reset only while other responses are dropped, and can resume from its position. gRPC logs a stack trace for each reset.

**Failed attempt.** The test's watches never started: on an unconnected channel, a blocking stub starts its call only in the first read.

**Test.** `StalledStreamEvictorTest`, and `BlockedStreamsTest`, added because the former still passed when window updates were ignored. In the tester's script, the first read succeeded after four counted refusals, and the later read and the backup succeeded.
