package io.kopra.server.security;

import static io.kopra.server.Fixtures.takeNext;
import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Grpc;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.stub.ClientCalls;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.GetStatusRequest;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestBatch;
import io.kopra.client.config.PemFiles;
import io.kopra.client.config.TlsFiles;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.PeerTransportGrpc;
import io.kopra.server.Fixtures;
import io.kopra.server.StubServer;
import io.netty.handler.ssl.ClientAuth;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessControlTest {
    private static final Duration ONE_DAY = Duration.ofDays(1);

    @TempDir
    private Path directory;

    private CertificateAuthority authority;
    private TlsFiles nodeFiles;
    private NodeTls tls;
    private StubServer server;

    @BeforeEach
    void startServer() throws IOException {
        authority = CertificateAuthority.createAuthority(directory, ONE_DAY);
        nodeFiles = authority.issueNodeCertificate("a1", List.of("127.0.0.1"), ONE_DAY);
        tls = new NodeTls(nodeFiles);
        server = new StubServer(Fixtures.findFreeAddress(), tls.getServerContext());
    }

    @AfterEach
    void stopServer() throws InterruptedException {
        server.close();
    }

    @Test
    void limitsAClientToTheDataApiAndItsPrefix() throws Exception {
        Channel channel = openChannel(authority.issueClientCertificate("client", "mail/", ONE_DAY));

        assertThat(executeRequest(channel)).isEqualTo(Status.Code.OK);
        Call call = takeNext(server.calls);
        assertThat(call.getGroupPrefix()).isEqualTo("mail/");
        assertThat(call.getIsPrivileged()).isFalse();
        assertThat(getNodeStatus(channel)).isEqualTo(Status.Code.PERMISSION_DENIED);
        assertThat(openPeerStream(channel)).isEqualTo(Status.Code.PERMISSION_DENIED);
    }

    @Test
    void allowsAnAdminEverythingButFrames() throws Exception {
        Channel channel = openChannel(authority.issueAdminCertificate("admin", ONE_DAY));

        assertThat(executeRequest(channel)).isEqualTo(Status.Code.OK);
        assertThat(takeNext(server.calls).getIsPrivileged()).isTrue();
        assertThat(getNodeStatus(channel)).isEqualTo(Status.Code.OK);
        assertThat(openPeerStream(channel)).isEqualTo(Status.Code.PERMISSION_DENIED);
    }

    @Test
    void givesNothingToAConnectionWithoutAValidCertificate() throws Exception {
        TlsFiles foreign = issueForeignCertificate();
        List<Channel> channels = List.of(
                server.openChannel(null),
                server.openChannel(GrpcSslContexts.forClient()
                        .trustManager(nodeFiles.ca().toFile())
                        .build()),
                openChannel(authority.issueAdminCertificate("expired", Duration.ofMinutes(-1))),
                openChannel(foreign));

        for (Channel channel : channels) {
            assertThat(executeRequest(channel)).isNotEqualTo(Status.Code.OK);
            assertThat(getCode(
                            () -> HealthGrpc.newBlockingV2Stub(channel).check(HealthCheckRequest.getDefaultInstance())))
                    .isNotEqualTo(Status.Code.OK);
        }
        assertThat(server.calls).isEmpty();
    }

    @Test
    void refusesAServerWithAClientCertificate() throws Exception {
        TlsFiles client = authority.issueClientCertificate("127.0.0.1", "", ONE_DAY);
        var clientAsServer = GrpcSslContexts.forServer(
                        client.certificate().toFile(), client.key().toFile())
                .trustManager(client.ca().toFile())
                .clientAuth(ClientAuth.REQUIRE)
                .build();
        try (StubServer other = new StubServer(Fixtures.findFreeAddress(), clientAsServer)) {
            assertThat(executeRequest(other.openChannel(tls.getClientContext())))
                    .isEqualTo(Status.Code.UNAVAILABLE);
        }
    }

    @Test
    void refusesAServerWhoseCertificateNamesAnotherHost() throws Exception {
        NodeTls otherTls = new NodeTls(authority.issueNodeCertificate("b1", List.of("db.example"), ONE_DAY));
        try (StubServer other = new StubServer(Fixtures.findFreeAddress(), otherTls.getServerContext())) {
            assertThat(executeRequest(other.openChannel(tls.getClientContext())))
                    .isEqualTo(Status.Code.UNAVAILABLE);
        }
    }

    @Test
    void endsAStreamWhoseCertificateExpires() throws Exception {
        assertThat(executeRequest(openChannel(nodeFiles))).isEqualTo(Status.Code.OK);
        Channel channel = openChannel(authority.issueClientCertificate("client", "", Duration.ofSeconds(3)));
        var stream = KopraGrpc.newBlockingV2Stub(channel).executeBatches();
        Callable<Object> probe = () -> {
            stream.write(RequestBatch.getDefaultInstance());
            return stream.read();
        };
        assertThat(getCode(probe)).isEqualTo(Status.Code.OK);

        waitUntil("the stream is refused", () -> getCode(probe) == Status.Code.UNAUTHENTICATED);

        assertThat(executeRequest(channel)).isEqualTo(Status.Code.UNAUTHENTICATED);
    }

    @Test
    void trustsAnAuthorityThatIsAddedToItsFile() throws Exception {
        TlsFiles foreign = issueForeignCertificate();
        Files.write(nodeFiles.ca(), Files.readAllBytes(directory.resolve("other/ca.crt")), StandardOpenOption.APPEND);

        tls.reloadFiles();

        assertThat(executeRequest(openChannel(foreign))).isEqualTo(Status.Code.OK);
    }

    @Test
    void presentsARenewedCertificateToNewConnections() throws Exception {
        assertThat(getServerCertificate()).isEqualTo(PemFiles.readCertificates(nodeFiles.certificate())[0]);

        authority.renewCertificate("a1", Duration.ofDays(2));
        tls.reloadFiles();

        assertThat(getServerCertificate()).isEqualTo(PemFiles.readCertificates(nodeFiles.certificate())[0]);
    }

    private Object getServerCertificate() throws Exception {
        var call = openChannel(nodeFiles).newCall(KopraGrpc.getExecuteMethod(), CallOptions.DEFAULT);
        ClientCalls.futureUnaryCall(call, Request.getDefaultInstance()).get();
        return call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION).getPeerCertificates()[0];
    }

    /** Returns another authority's admin certificate, for a client that trusts the server. */
    private TlsFiles issueForeignCertificate() throws IOException {
        TlsFiles files = CertificateAuthority.createAuthority(directory.resolve("other"), ONE_DAY)
                .issueAdminCertificate("admin", ONE_DAY);
        return new TlsFiles(nodeFiles.ca(), files.certificate(), files.key());
    }

    private Channel openChannel(TlsFiles files) {
        return server.openChannel(files.createClientContext());
    }

    private static Status.Code executeRequest(Channel channel) throws Exception {
        return getCode(() -> KopraGrpc.newBlockingV2Stub(channel).execute(Request.getDefaultInstance()));
    }

    private static Status.Code getNodeStatus(Channel channel) throws Exception {
        return getCode(() -> AdminGrpc.newBlockingV2Stub(channel).getStatus(GetStatusRequest.getDefaultInstance()));
    }

    private static Status.Code openPeerStream(Channel channel) throws Exception {
        return getCode(() ->
                PeerTransportGrpc.newBlockingV2Stub(channel).streamFrames().read());
    }

    private static Status.Code getCode(Callable<?> operation) throws Exception {
        try {
            operation.call();
            return Status.Code.OK;
        } catch (StatusException e) {
            return e.getStatus().getCode();
        }
    }
}
