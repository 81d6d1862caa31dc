package io.kopra.server.peer;

import io.grpc.Attributes;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.kopra.client.config.Channels;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.Network;
import io.kopra.server.security.AccessControl;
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
 * @param ownAddress the address of this node in the shard map
 * @param sslContext null for plain text
 * @param dialAddresses where to connect instead of a peer's address. The certificate must still name the peer's host.
 */
public record PeerDialer(String ownAddress, @Nullable SslContext sslContext, Map<String, String> dialAddresses) {
    /** Below the kernel's first SYN retransmission at 1 s, so that a healed partition is noticed sooner. */
    private static final int CONNECT_TIMEOUT_MILLIS = 600;

    /** Abandons a connection whose data is unacknowledged, before TCP's retransmission backoff grows to minutes. */
    static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 2_000;

    /** Finds a connection that a proxy acknowledges and does not forward. gRPC allows no shorter time. */
    private static final int KEEPALIVE_SECONDS = 10;

    ManagedChannel createChannel(String address, EventLoop ioThread) {
        return Channels.createChannelBuilder(
                        address, dialAddresses.getOrDefault(address, address), sslContext, ioThread)
                .maxInboundMessageSize(Network.MAX_FRAME_BYTES)
                .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .withOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS)
                .build();
    }

    /**
     * Two peers share one live connection, so that TCP's acknowledgements travel with frames and need no packets of their
     * own. The one with the lower address opens it (journal/peer-connections.md).
     */
    Metadata createHeaders(String address, Lane lane) {
        Metadata headers = new Metadata();
        headers.put(PeerService.LANE_HEADER, lane.name());
        if (lane == Lane.LIVE && ownAddress.compareTo(address) < 0) {
            headers.put(PeerService.RETURN_ADDRESS_HEADER, ownAddress);
        }
        return headers;
    }

    /** Adds the callee's identity to the attributes of an open call. */
    Attributes authenticateCallee(Attributes callAttributes) {
        return new AccessControl(sslContext == null).transportReady(callAttributes);
    }
}
