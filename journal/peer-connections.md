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
