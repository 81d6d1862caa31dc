package io.kopra.server.rpc;

import static io.kopra.server.Fixtures.takeNext;
import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestBatch;
import io.kopra.api.proto.StreamKind;
import io.kopra.api.proto.Writes;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.client.config.TlsFiles;
import io.kopra.client.transport.ClientProtocol;
import io.kopra.core.proto.Call;
import io.kopra.junit.TestPorts;
import io.kopra.server.StubServer;
import io.kopra.server.TestStream;
import io.kopra.server.security.CertificateAuthority;
import io.kopra.server.security.NodeTls;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
@Tag("slow")
class TrafficKeyLimitTest {
    private static final int MAX_TRANSFERRED_BYTES = 100_000;
    private static final Duration VALIDITY = Duration.ofDays(1);

    /** Two of them exceed the limit, and three stay below twice the limit. */
    private static final Request REQUEST = Request.newBuilder()
            .setGroupId("g".repeat(MAX_TRANSFERRED_BYTES * 6 / 10))
            .build();

    private static final RequestBatch BATCH =
            RequestBatch.newBuilder().addRequests(REQUEST).build();

    private StubServer server;
    private TlsFiles clientFiles;
    private SslContext clientContext;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        CertificateAuthority authority = CertificateAuthority.createAuthority(directory, VALIDITY);
        NodeTls tls =
                new NodeTls(authority.issueNodeCertificate("a1", List.of("127.0.0.1"), VALIDITY), "127.0.0.1:7400");
        clientFiles = authority.issueClientCertificate("client", "", VALIDITY);
        clientContext = clientFiles.createClientContext();
        server = new StubServer(
                TestPorts.reserveAddress(),
                tls::getServerContext,
                new ConnectionLimits(8, 8, 8, 64 << 20, MAX_TRANSFERRED_BYTES));
    }

    @AfterEach
    void stopServer() throws InterruptedException {
        server.close();
    }

    @Test
    void closesAFramedStreamAtTheLimit() throws Exception {
        TestStream stream =
                TestStream.openStream(server, clientContext, StreamKind.STREAM_KIND_CLIENT, ClientProtocol.VERSION);
        stream.sendData(BATCH);
        assertThat(takeNext(stream.payloads)).isNotNull();

        stream.sendData(BATCH);

        assertThat(stream.awaitCloseCause()).contains("new TLS traffic keys");
    }

    @Test
    void javaClientConnectsAgainWithoutAFailedCommit() {
        Writes.Builder writes = Writes.newBuilder();
        writes.addMutationsBuilder()
                .getPutBuilder()
                .setKey(ByteString.copyFromUtf8("key"))
                .setValue(ByteString.copyFrom(new byte[MAX_TRANSFERRED_BYTES / 10]));
        ClientConfig config = server.prepareClient(clientFiles);

        try (KopraClient client = new KopraClient(config)) {
            for (int index = 0; index < 30; index++) {
                client.commitWrites("group", writes.build(), Duration.ofSeconds(30))
                        .requireCommitted();
            }
        }

        assertThat(server.calls.stream().map(Call::getConnectionId).distinct()).hasSizeGreaterThan(2);
    }

    @Test
    void grpcChannelConnectsAgainWithoutAFailedCall() throws Exception {
        ManagedChannel channel = server.openChannel(clientContext);
        var stub = KopraGrpc.newBlockingV2Stub(channel);
        stub.execute(REQUEST);
        stub.execute(REQUEST);

        waitUntil("the channel gets GOAWAY", () -> channel.getState(false) == ConnectivityState.IDLE);

        assertThat(stub.execute(REQUEST).hasError()).isFalse();
    }

    @Test
    void endsAGrpcStreamAtTwiceTheLimit() throws Exception {
        var stream =
                KopraGrpc.newBlockingV2Stub(server.openChannel(clientContext)).executeBatches();
        for (int index = 0; index < 3; index++) {
            stream.write(BATCH);
            assertThat(stream.read()).isNotNull();
        }

        assertThatThrownBy(() -> {
                    for (int index = 0; index < 2; index++) {
                        stream.write(BATCH);
                        stream.read();
                    }
                })
                .isInstanceOf(StatusException.class);
    }
}
