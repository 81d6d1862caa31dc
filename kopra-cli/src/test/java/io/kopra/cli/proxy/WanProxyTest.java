package io.kopra.cli.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.junit.TestPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WanProxyTest {
    private static final Duration DELAY = Duration.ofMillis(20);
    private static final int SILENCE_MILLIS = 200;

    private final WanProxy proxy = new WanProxy(1);
    private ServerSocket server;
    private ProxyConfig.Route route;

    @BeforeEach
    void startProxy() throws IOException {
        server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        route = new ProxyConfig.Route(TestPorts.reservePort(), "a", "b", server.getLocalPort());
        setLinks(false, false, 0);
    }

    @AfterEach
    void stopProxy() throws IOException {
        proxy.close();
        server.close();
    }

    @Test
    void delaysEachDirection() throws IOException {
        try (Socket caller = connectCaller();
                Socket target = server.accept()) {
            for (List<Socket> direction : List.of(List.of(caller, target), List.of(target, caller))) {
                long startNanos = System.nanoTime();
                direction.getFirst().getOutputStream().write(7);
                assertThat(direction.getLast().getInputStream().read()).isEqualTo(7);
                assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(DELAY.toNanos());
            }
        }
    }

    @Test
    void cutBlocksTheSenderAndHealDeliversEveryByte() throws Exception {
        byte[] expectedBytes = new byte[64 << 20];
        new Random(1).nextBytes(expectedBytes);
        try (Socket caller = connectCaller();
                Socket target = server.accept()) {
            setLinks(true, true, 0);
            FutureTask<Boolean> sender = startSending(caller, expectedBytes);

            assertSilence(target);
            assertThatThrownBy(() -> sender.get(SILENCE_MILLIS, TimeUnit.MILLISECONDS))
                    .isInstanceOf(TimeoutException.class);
            setLinks(false, false, 0);
            assertThat(Arrays.mismatch(target.getInputStream().readAllBytes(), expectedBytes))
                    .isEqualTo(-1);
        }
    }

    @Test
    void oneWayCutHoldsDataAndEndOfStreamInOneDirection() throws IOException {
        try (Socket caller = connectCaller();
                Socket target = server.accept()) {
            setLinks(false, true, 0);
            caller.getOutputStream().write(1);
            assertThat(target.getInputStream().read()).isEqualTo(1);
            target.getOutputStream().write(2);
            target.shutdownOutput();

            assertSilence(caller);
            setLinks(false, false, 0);
            assertThat(caller.getInputStream().readAllBytes()).containsExactly(2);
        }
    }

    @Test
    void connectionDuringACutReachesTheTargetOnlyAfterTheHeal() throws IOException {
        setLinks(false, true, 0);
        try (Socket caller = connectCaller()) {
            caller.getOutputStream().write(3);
            server.setSoTimeout(SILENCE_MILLIS);
            assertThatThrownBy(server::accept).isInstanceOf(SocketTimeoutException.class);

            server.setSoTimeout(0);
            setLinks(false, false, 0);
            try (Socket target = server.accept()) {
                assertThat(target.getInputStream().read()).isEqualTo(3);
            }
        }
    }

    @Test
    void limitsBandwidth() throws Exception {
        setLinks(false, false, 4_000_000);
        try (Socket caller = connectCaller();
                Socket target = server.accept()) {
            long startNanos = System.nanoTime();
            var _ = startSending(caller, new byte[1_000_000]);

            assertThat(target.getInputStream().readAllBytes()).hasSize(1_000_000);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(250));
        }
    }

    private void setLinks(boolean isForwardCut, boolean isReverseCut, long bytesPerSecond) throws IOException {
        proxy.applyConfig(new ProxyConfig(
                1,
                List.of(route),
                List.of(
                        new ProxyConfig.Link("a", "b", DELAY.toNanos(), bytesPerSecond, isForwardCut),
                        new ProxyConfig.Link("b", "a", DELAY.toNanos(), bytesPerSecond, isReverseCut))));
    }

    private Socket connectCaller() throws IOException {
        return new Socket(InetAddress.getLoopbackAddress(), route.listenPort());
    }

    private static FutureTask<Boolean> startSending(Socket socket, byte[] bytes) {
        FutureTask<Boolean> task = new FutureTask<>(() -> {
            socket.getOutputStream().write(bytes);
            socket.shutdownOutput();
            return true;
        });
        Thread.ofPlatform().daemon().start(task);
        return task;
    }

    private static void assertSilence(Socket socket) throws IOException {
        socket.setSoTimeout(SILENCE_MILLIS);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(0);
    }
}
