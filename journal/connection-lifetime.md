# The lifetime of connections and calls

A comparison of 0.5.0 with the sources of gRPC and Netty found these mismatches. The figures are from single runs against a real node.

| Problem | Decision | Result |
|---|---|---|
| A gRPC client that had renewed its certificate stayed locked out on its open channel | GOAWAY 10 s before each connection's own expiry. `maxConnectionAge` would reconnect every client, and still miss short validities | The same channel continues |
| GOAWAY came 2,034 ms after SIGTERM | Send it when the drain starts, and close new gRPC connections. `Server.shutdown` would close the port, which peers need during the handover | 16 ms |
| `AdminClient` kept a silent connection: 30 of 30 calls failed in 90 s | gRPC keepalives | 10 of 30, then a new connection |
| A connection outlived its intermediate CA | It expires with its chain. An issuer that had expired before the handshake is ignored, since it was not on the verified path | Refused |
| An expired certificate resumed a session | No session tickets. Connections are long-lived, and a restarted node had none anyway | Fails in the handshake |
| Peers never changed their traffic keys | A link replaces its connection after 64 GiB, as it does for a certificate. Clients' connections [got it later](bugs/client_connections_never_change_keys.md) | `PeerNetworkTest` |

**A deadline only shortens `timeout_millis`.** If it replaced the default, a watch through `Execute` with a deadline of 30 s would end with `DEADLINE_EXCEEDED`, instead of an empty response after 10 s.

**`Watch` retries, but not silently for ever.** A node in a minority would otherwise look like an idle group. After one timeout without a response, the stream carries the error, and stays open.

**A timestamp needs a boot id.** The manual told gRPC clients to send `kopra-boot-id` "if containers may hide" a shared machine. One that did not could read stale data after a pause of that machine.
A node now ignores `sent_nanos` until the connection has sent the key, so the omission costs a round trip and never a wrong answer.
