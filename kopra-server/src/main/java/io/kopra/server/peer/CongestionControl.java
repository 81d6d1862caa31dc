package io.kopra.server.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.Logger;

/**
 * Selects CUBIC for a connection between nodes. Every 10 s, BBR holds a connection to four packets per round trip for 200 ms,
 * which puts the writes of that time over their budget (journal/write-tail.md).
 */
final class CongestionControl {
    private static final Logger LOGGER = Logger.getLogger(CongestionControl.class.getName());
    private static final String ALGORITHM = "cubic";
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;
    private static final RawUnixChannelOption OPTION =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, ALGORITHM.length());
    private static final AtomicBoolean HAS_WARNED = new AtomicBoolean();

    private CongestionControl() {}

    static void selectAlgorithm(ChannelConfig config) {
        try {
            config.setOption(OPTION, ByteBuffer.wrap(ALGORITHM.getBytes(US_ASCII)));
        } catch (ChannelException e) {
            if (!HAS_WARNED.getAndSet(true)) {
                LOGGER.warning(
                        "Cannot select the congestion control %s. Add it to net.ipv4.tcp_allowed_congestion_control: %s"
                                .formatted(ALGORITHM, e.getMessage()));
            }
        }
    }
}
