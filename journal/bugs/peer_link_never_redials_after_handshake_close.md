# peer_link_never_redials_after_handshake_close

## How it showed

An independent model testing rebuilds saw a node that never dialed one peer again. The relay through a third site hid that, and with the third site down the two healthy nodes committed nothing.
It then reproduced the fault with a proxy that sends the peer's TLS response and its FIN together, and with signals alone. Release 0.2.0 has it too.

## Cause

The end of the handshake queues the channel's move to another thread, and the same read then closes the channel. The queued deregistration runs before the close's events, and Netty destroys the pipeline
of a closed, unregistered channel without `channelInactive`. So the stream never reported its close, and `PeerLink.isDialing` stayed true.

## Fix

`FramedStream` also closes when it is removed from the pipeline of a closed channel. That covers every lane, accepted peer connections and clients' streams. It costs nothing.

A listener on `closeFuture` was rejected by reading: it runs before `InputQueue` delivers a peer's last frames. gRPC connections, which are not framed streams, were not examined.

## Test

`IoThreadsTest.streamReportsACloseThatOccursDuringItsMove`.
