package io.kopra.server.peer;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the socket of a server's call, which gRPC does not expose. Thread-safe. */
public final class AcceptedSockets {
    private record Endpoints(
            @Nullable SocketAddress localAddress, @Nullable SocketAddress remoteAddress) {}

    private final Map<Endpoints, Channel> sockets = new ConcurrentHashMap<>();

    /** Returns a listening socket that records each connection here until it closes, and passes it to {@code onAccept}. */
    public ServerChannel createServerSocket(Consumer<Channel> onAccept) {
        ServerChannel serverSocket = new EpollServerSocketChannel();
        serverSocket.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                Channel socket = (Channel) message;
                Endpoints endpoints = new Endpoints(socket.localAddress(), socket.remoteAddress());
                sockets.put(endpoints, socket);
                socket.closeFuture().addListener(_ -> sockets.remove(endpoints, socket));
                onAccept.accept(socket);
                context.fireChannelRead(message);
            }
        });
        return serverSocket;
    }

    /** Returns null if the connection has closed. */
    public @Nullable Channel findSocket(Attributes callAttributes) {
        return sockets.get(new Endpoints(
                callAttributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
                callAttributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
    }
}
