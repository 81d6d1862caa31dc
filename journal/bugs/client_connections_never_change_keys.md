# client_connections_never_change_keys

**Found by** the model that gave peers' connections a limit ([journal](../connection-lifetime.md)), by reading.

**How it showed.** It did not. RFC 8446 allows one key of AES-GCM 2^24.5 full records, or about 360 GiB, which a client that streams 100 MB a second passes in an hour.

**Cause.** BoringSSL never sends a KeyUpdate by itself, and only peers replaced their connections.

**Fix.** The node counts the bytes of each client's or admin's TLS connection (`TrafficKeyLimit`), so the rule covers every client library. At 64 GiB it closes a framed stream, and the Java client connects again and resends.
A gRPC connection gets GOAWAY, and its open calls continue until 128 GiB.

**Rejected.** gRPC's `maxConnectionAge`, which reconnects idle clients too and misses framed streams.

**Cost.** One reconnection for each 64 GiB, which delays the requests in flight. A gRPC client must reopen a stream that carries a further 64 GiB.

**Test.** `TrafficKeyLimitTest`, with a limit of 100 KB. No run on real processes has reached 64 GiB.
