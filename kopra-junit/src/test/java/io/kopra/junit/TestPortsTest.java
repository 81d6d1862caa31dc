package io.kopra.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TestPortsTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    @Test
    void refusesConnectionsUntilAServerListens() throws IOException {
        int port = TestPorts.reservePort();
        for (int startCount = 0; startCount < 2; startCount++) {
            assertThatThrownBy(() -> new Socket(LOOPBACK, port).close()).isInstanceOf(ConnectException.class);
            try (ServerSocket server = new ServerSocket(port, 1, LOOPBACK);
                    Socket client = new Socket(LOOPBACK, server.getLocalPort())) {
                assertThat(client.isConnected()).isTrue();
            }
        }
    }

    @Test
    void keepsOtherSocketsOffReservedPorts() throws IOException {
        Set<Integer> reservedPorts = new HashSet<>();
        for (int index = 0; index < 100; index++) {
            assertThat(reservedPorts.add(TestPorts.reservePort())).isTrue();
        }
        for (int index = 0; index < 2_000; index++) {
            try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
                assertThat(reservedPorts).doesNotContain(server.getLocalPort());
            }
        }
    }
}
