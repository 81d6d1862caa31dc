# Peer connections and TLS

## Reconnection

A lease lasts 2 s, so a link must work again within a fraction of that after a restart or a healed partition. Three
defaults prevent this: gRPC's reconnection backoff grows to two minutes, its keepalive interval cannot be set below 10 s,
and TCP's retransmission backoff grows during a partition. These options were compared by reasoning, not measured:

| Option | Verdict |
|---|---|
| Keep the channel and reset its backoff | A half-finished handshake or a connection with unacknowledged data would stay. |
| Keepalive messages on every stream | One more frame per lane and second on idle nodes. Acknowledging frames instead cannot tell a dead link from a 96 MiB frame on a slow one. |
| A new channel for each attempt, 250 ms after a failure, with `TCP_USER_TIMEOUT` of 2 s and a connect timeout of 600 ms | Chosen. It sends nothing extra. |

In one restart on a local cluster, the link was open again 0.38 s after the peer began to listen. Real packet
loss, where the two kernel timeouts matter, has not been tested.

## Requests are measured before they are decoded

A 2-byte protobuf field can decode to an object of about 50 bytes, so a 24 MiB request within the wire limit could fill
the heap. The server walks each request's fields first, and admits it by its estimated heap size. The same pass yields
the request id, so one malformed request in a batch gets its own error and the others run. Decoding and admission
together took 11 of the I/O thread's 444 samples in the profile of journal/event-loop.md.

## A new CA was ignored until a restart

The trust manager was reloaded, yet a test client with a certificate of the added CA was refused. The server's TLS
context lists its acceptable issuers once, when it is built, and the client then offers no certificate of another. The
context is now built before any CA is loaded, so it lists none.

## One connection for both directions

Each direction of a lane had its own connection, so no segment could carry the acknowledgement of another. On a loaded node
`ss` showed 4,200 to 5,000 pure acknowledgements for 10,000 to 13,000 data segments on each inbound connection. On the live
lane, the peer with the lower address now names itself in the header `kopra-return-address`, and the other sends on that
stream. By itself this removed a tenth of a server's packets and 6 of 137 points of its machine's CPU
([scale.md](scale.md)). It gives more with paced frames, because the two directions then alternate.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| A rolling upgrade | An earlier release neither sends nor reads the header, so such a pair keeps two connections. Its `StreamOpened` response has the encoding of an empty frame | A second RPC, which needs a fallback after `UNIMPLEMENTED` |
| Who may open a connection | Either, as before. The higher address uses its own until the other's arrives and after that ends | Only the lower, which would have to connect without having a frame to send |
| A partition, seen from the accepting side | `TCP_USER_TIMEOUT` of 2 s on that socket alone, which `AcceptedSockets` finds | The timeout on every accepted socket, which would disconnect a client that pauses. Using the stream only while frames arrive on it: after a heal they do, while this side still waits in TCP's backoff |
| Which lanes | Live | Control has 20 frames a second, and bulk frames are large |

The caller checks the role and the expiry of the callee's certificate for each returned frame, as the callee does for the
caller's. A change of connection can reorder two frames once, which the protocol tolerates. Five nodes were upgraded from
879dd19 one at a time under `mail`, with no failed transaction.

Removing the `StreamOpened` message broke the incremental build, because the generated class stayed behind. It is kept.

## Framed connections

Peers no longer use gRPC ([reactor.md](reactor.md)), and the return address is a field of the hello. gRPC had overwritten the 2 s `TCP_USER_TIMEOUT` with its keepalive timeout of
10 s. Its keepalive also found a proxy that acknowledges without forwarding, so an idle connection now sends an empty frame every 5 s, and closes after 15 s of silence.

A connection moves at most one send buffer for each round trip: 46 MB/s at 90 ms with Linux's default. `SO_SNDBUF` is capped even lower, by `wmem_max`, and turns autotuning off. Several
connections for a lane would reorder pipelined entries. So the systemd unit raises `tcp_wmem` and `tcp_rmem`. The gain was not measured, because the local proxy delays bytes above TCP.

## A renewed certificate still expired

A resumed TLS session has the certificates of its first handshake. After a renewal, peers resumed sessions from before it for five minutes, and refused each other from the old expiry on.

| Option | Verdict |
|---|---|
| Turn the client's session cache off | Clients in other languages would still resume |
| Turn the server's tickets off | In Netty that is a JVM-wide property |
| **New contexts for each version of the files** | A context resumes only its own sessions. It also replaces the reloading key and trust managers, and the order of construction described above |

That alone would still break every link at the same moment. So a link opens a new connection 10 s before either certificate expires, and closes the old one a second later.
Three nodes had certificates of 50 s, renewed after 15 s of `mail` at 300 a second. d36893c failed 7,565 transactions; now none fails, and the slowest write takes 110 ms.

## Socket buffers, reconsidered

Could the node lift the cap of `tcp_wmem` by itself? `SO_SNDBUFFORCE` needs `CAP_NET_ADMIN`, which a database should not hold. `SO_SNDBUF` would double the cap where `wmem_max` is 4 MiB,
and cut it to a tenth where it is 208 KiB, so it would need detection. Striping a lane needs reordering. The shipped systemd unit already raises the limit, so nothing was changed.
