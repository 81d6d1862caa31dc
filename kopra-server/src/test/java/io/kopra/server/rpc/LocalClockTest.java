package io.kopra.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.client.transport.BootId;
import io.kopra.core.clock.SenderClock;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.runtime.Intervals;
import io.kopra.junit.TestPorts;
import io.kopra.server.Fixtures;
import io.kopra.server.StubServer;
import io.kopra.server.reactor.SystemClock;
import io.kopra.server.security.Credential;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A timestamp is evidence only if it comes from another machine. */
class LocalClockTest {
    /** Reserved for documentation. No test connects to it. */
    private static final InetAddress REMOTE_ADDRESS = InetAddress.ofLiteral("203.0.113.7");

    @Test
    void requestOverLoopbackReachesTheNodeWithoutEvidence() throws Exception {
        try (StubServer server = new StubServer(TestPorts.reserveAddress(), null)) {
            KopraGrpc.newBlockingV2Stub(server.openChannel(null))
                    .execute(Request.newBuilder()
                            .setGroupId("group")
                            .setRead(ReadRequest.getDefaultInstance())
                            .setSentNanos(5)
                            .build());

            assertThat(Fixtures.takeNext(server.calls).getClockEvidence().getReceivedNanos())
                    .isZero();
        }
    }

    @Test
    void ignoresTheClockAtEveryAddressOfThisMachine() throws Exception {
        assertThat(NetworkInterface.networkInterfaces().flatMap(NetworkInterface::inetAddresses))
                .isNotEmpty()
                .noneMatch(address -> hasEvidence(createConnection(address, false)))
                .allMatch(address -> hasEvidence(createConnection(address, true)));
    }

    @Test
    void ignoresTheClockAtAnotherAddressOnlyIfItsKernelIsThisOne() {
        ClientConnection connection = createConnection(REMOTE_ADDRESS, false);
        connection.recordBootId(null);
        assertThat(hasEvidence(connection)).isFalse();
        connection.recordBootId("");
        connection.recordBootId("another-kernel");
        assertThat(hasEvidence(connection)).isTrue();

        connection.recordBootId(BootId.VALUE);
        connection.recordBootId(null);

        assertThat(hasEvidence(connection)).isFalse();
    }

    private static boolean hasEvidence(ClientConnection connection) {
        return connection.recordTimestamp(5).getReceivedNanos() != 0;
    }

    private static ClientConnection createConnection(InetAddress address, boolean trustsLocalClocks) {
        EmbeddedChannel socket = new EmbeddedChannel() {
            @Override
            protected SocketAddress remoteAddress0() {
                return new InetSocketAddress(address, 1);
            }
        };
        SenderClock clock = new SenderClock(SystemClock.INSTANCE, Intervals.fromTiming(Timing.DEFAULT));
        return new ClientConnection(socket, Credential.INSECURE, clock, () -> trustsLocalClocks, new AtomicLong());
    }
}
