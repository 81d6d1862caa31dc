# unfinished_http_requests_block_probes

**Symptom.** 64 half-sent requests blocked `/live` for good, so a supervisor would restart a healthy node.

**Cause.** The JDK's HTTP server had a limit of 64 connections, no request timeout, and refused the newest connection.

**Fix.** `HttpEndpoint` uses Netty's HTTP codec, and closes the oldest connection at the limit. Scrapes run on another thread, so a stuck store cannot delay a probe.
The JDK's `maxReqTime` was rejected: probes would still fail until it passes, and for as long as a client reconnects.

**Test.** `HttpEndpointTest`. On a real node, `/live` answered while 63 of the connections were still open.
