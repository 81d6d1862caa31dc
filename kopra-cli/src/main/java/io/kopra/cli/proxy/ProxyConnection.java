package io.kopra.cli.proxy;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.SocketAddress;

/** An accepted connection, its connection to the target, and a {@link DelayPipe} in each direction. */
final class ProxyConnection {
    private final Channel caller;
    private final SocketAddress targetAddress;
    private final LinkState forwardLink;
    private final LinkState reverseLink;
    private final DelayPipe forwardPipe;
    private boolean hasDialed;

    ProxyConnection(Channel caller, SocketAddress targetAddress, LinkState forwardLink, LinkState reverseLink) {
        this.caller = caller;
        this.targetAddress = targetAddress;
        this.forwardLink = forwardLink;
        this.reverseLink = reverseLink;
        forwardPipe = new DelayPipe(caller, forwardLink);
    }

    /** Runs on the event loop of the accepted connection. */
    void startForwarding() {
        caller.pipeline().addLast(forwardPipe);
        caller.closeFuture().addListener(_ -> {
            if (!hasDialed) {
                // The target never learns of a connection that was abandoned during a cut.
                forwardPipe.discardChunks();
            }
        });
        dialTarget();
    }

    /** A TCP handshake needs both directions, so this waits until neither is cut. */
    private void dialTarget() {
        if (!caller.isOpen()) {
            return;
        }
        LinkState link = forwardLink.isCut() ? forwardLink : reverseLink;
        if (link.isCut()) {
            link.runWhenHealed(caller.eventLoop(), this::dialTarget);
            return;
        }
        hasDialed = true;
        ChannelFuture connecting = new Bootstrap()
                .group(caller.eventLoop())
                .channel(EpollSocketChannel.class)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(targetAddress);
        connecting.addListener(_ -> joinPipes(connecting.channel(), connecting.isSuccess()));
    }

    private void joinPipes(Channel target, boolean isConnected) {
        DelayPipe reversePipe = new DelayPipe(target, reverseLink);
        reversePipe.attachTarget(caller);
        if (isConnected) {
            target.pipeline().addLast(reversePipe);
            forwardPipe.attachTarget(target);
        } else {
            forwardPipe.discardChunks();
            reversePipe.enqueueEndOfStream();
        }
    }
}
