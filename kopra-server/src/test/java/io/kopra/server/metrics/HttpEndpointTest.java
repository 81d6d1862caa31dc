package io.kopra.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.kopra.client.config.Addresses;
import io.kopra.junit.TestPorts;
import java.net.InetAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class HttpEndpointTest {
    @Test
    void answersAProbeWhileUnfinishedRequestsHoldEveryConnection() throws Exception {
        String address = TestPorts.reserveAddress();
        int port = Addresses.parseAddress(address).getPort();
        try (var _ = new HttpEndpoint(address, new NodeMonitor(), () -> "");
                Closer sockets = Closer.create()) {
            for (int index = 0; index < HttpEndpoint.MAX_CONNECTIONS; index++) {
                sockets.register(new Socket(InetAddress.getLoopbackAddress(), port))
                        .getOutputStream()
                        .write("GET /ready HTTP/1.1\r\n".getBytes(UTF_8));
            }
            Socket probe = sockets.register(new Socket(InetAddress.getLoopbackAddress(), port));

            probe.getOutputStream().write("GET /live HTTP/1.0\r\n\r\n".getBytes(UTF_8));

            assertThat(new String(probe.getInputStream().readAllBytes(), UTF_8)).startsWith("HTTP/1.1 200");
        }
    }
}
