package io.kopra.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.StatusException;
import io.kopra.api.proto.GetShardMapRequest;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.client.config.TlsFiles;
import io.kopra.junit.TestPorts;
import io.kopra.server.StubServer;
import io.kopra.server.security.CertificateAuthority;
import io.kopra.server.security.NodeTls;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
@Tag("slow")
class ConnectionSharesTest {
    private static final int MAX_CONNECTION_COUNT = 8;
    private static final Duration VALIDITY = Duration.ofDays(1);

    @Test
    void oneCertificateCannotTakeAllConnections(@TempDir Path directory) throws Exception {
        CertificateAuthority authority = CertificateAuthority.createAuthority(directory, VALIDITY);
        NodeTls tls =
                new NodeTls(authority.issueNodeCertificate("a1", List.of("127.0.0.1"), VALIDITY), "127.0.0.1:7400");
        TlsFiles firstFiles = authority.issueClientCertificate("first", "", VALIDITY);
        ConnectionLimits limits = new ConnectionLimits(
                MAX_CONNECTION_COUNT, 2 * MAX_CONNECTION_COUNT, MAX_CONNECTION_COUNT, 64 << 20, Long.MAX_VALUE);
        StubServer server = new StubServer(TestPorts.reserveAddress(), tls::getServerContext, limits);
        try {
            assertThat(IntStream.range(0, MAX_CONNECTION_COUNT)
                            .mapToObj(_ -> tryConnect(server, firstFiles))
                            .toList())
                    .startsWith(true);

            assertThat(tryConnect(server, authority.issueClientCertificate("other", "", VALIDITY)))
                    .as("the connection of the other certificate")
                    .isTrue();
        } finally {
            server.close();
        }
    }

    private static boolean tryConnect(StubServer server, TlsFiles files) {
        try {
            KopraGrpc.newBlockingV2Stub(server.openChannel(files.createClientContext()))
                    .getShardMap(GetShardMapRequest.getDefaultInstance());
            return true;
        } catch (StatusException _) {
            return false;
        }
    }
}
