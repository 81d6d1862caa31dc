package io.kopra.server.transport;

import io.grpc.ManagedChannel;
import io.kopra.client.config.Channels;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslContext;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Creates channels to peers.
 *
 * @param sslContext null for plain text
 * @param dialAddresses where to connect instead of a peer's address. The certificate must still name the peer's host.
 */
public record PeerDialer(@Nullable SslContext sslContext, Map<String, String> dialAddresses) {
    /** Below the kernel's first SYN retransmission at 1 s, so that a healed partition is noticed sooner. */
    private static final int CONNECT_TIMEOUT_MILLIS = 600;

    /** Abandons a connection whose data is unacknowledged, before TCP's retransmission backoff grows to minutes. */
    private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 2_000;

    /** Finds a connection that a proxy acknowledges and does not forward. gRPC allows no shorter time. */
    private static final int KEEPALIVE_SECONDS = 10;

    ManagedChannel createChannel(String address, EventLoop ioThread) {
        return Channels.createChannelBuilder(
                        address, dialAddresses.getOrDefault(address, address), sslContext, ioThread)
                .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .withOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS)
                .build();
    }
}
