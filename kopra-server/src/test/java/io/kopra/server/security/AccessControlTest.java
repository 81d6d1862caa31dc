package io.kopra.server.security;

import static io.kopra.server.Fixtures.takeNext;
import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Grpc;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.stub.ClientCalls;
import io.kopra.api.KopraException;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.GetStatusRequest;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestBatch;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RevokedKey;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.StreamKind;
import io.kopra.api.proto.Writes;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;
import io.kopra.client.config.PemFiles;
import io.kopra.client.config.TlsFiles;
import io.kopra.client.transport.ClientProtocol;
import io.kopra.core.environment.Network;
import io.kopra.core.proto.Call;
import io.kopra.junit.TestPorts;
import io.kopra.server.Fixtures;
import io.kopra.server.StubServer;
import io.kopra.server.TestStream;
import io.kopra.server.reactor.Priority;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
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
        tls = new NodeTls(nodeFiles, "127.0.0.1:7400");
        server = new StubServer(TestPorts.reserveAddress(), tls::getServerContext);
    }

    @AfterEach
    void stopServer() throws InterruptedException {
        server.close();
    }

    @Test
    void limitsAClientToTheDataApiAndItsPrefix() throws Exception {
        TlsFiles files = authority.issueClientCertificate("client", "mail/", ONE_DAY);
        Channel channel = openChannel(files);

        assertThat(executeRequest(channel)).isEqualTo(Status.Code.OK);
        Call call = takeNext(server.calls);
        assertThat(call.getGroupPrefix()).isEqualTo("mail/");
        assertThat(call.getIsPrivileged()).isFalse();
        openClientStream(server, files.createClientContext())
                .sendData(RequestBatch.newBuilder()
                        .addRequests(Request.getDefaultInstance())
                        .build());
        assertThat(takeNext(server.calls))
                .returns("mail/", Call::getGroupPrefix)
                .returns(false, Call::getIsPrivileged);
        assertThat(getNodeStatus(channel)).isEqualTo(Status.Code.PERMISSION_DENIED);
        assertThat(openPeerStream(files).awaitCloseCause()).contains("requires role NODE");
    }

    @Test
    void requestsARecordOfEachRefusalOnlyForGrpcCalls() throws Exception {
        assertThat(executeRequest(openChannel(nodeFiles))).isEqualTo(Status.Code.OK);
        assertThat(takeNext(server.calls).getNeedsRefusalRecord()).isTrue();

        openClientStream(server, nodeFiles.createClientContext())
                .sendData(RequestBatch.newBuilder()
                        .addRequests(Request.getDefaultInstance())
                        .build());
        assertThat(takeNext(server.calls).getNeedsRefusalRecord()).isFalse();
    }

    @Test
    void clientStopsUsingANodeWhoseKeyItsShardMapRevokes() throws Exception {
        server.shardMap = server.shardMap.toBuilder()
                .addRevokedKeys(RevokedKey.newBuilder().setKeyHash(tls.getKeyHash()))
                .build();
        TlsFiles files = authority.issueClientCertificate("client", "", ONE_DAY);
        ClientConfig config = server.prepareClient(files);

        try (KopraClient client = new KopraClient(config)) {
            // The first response makes the client fetch the map, ahead of the later commits on that connection.
            assertThat(IntStream.range(0, 5)
                            .mapToObj(_ ->
                                    client.commitWrites("group", Writes.getDefaultInstance(), Duration.ofSeconds(10)))
                            .filter(outcome -> !(outcome instanceof CommitOutcome.Committed))
                            .findFirst())
                    .as("the commits through the revoked node")
                    .get()
                    .asString()
                    .contains("is revoked");
            assertThat(client.commitWrites("group", Writes.getDefaultInstance(), Duration.ofSeconds(1)))
                    .as("the commit after the first refusal")
                    .isNotInstanceOf(CommitOutcome.Committed.class);
        }
    }

    @Test
    void adminClientSendsNoCallToANodeWhoseKeyItsShardMapRevokes() throws Exception {
        server.shardMap = server.shardMap.toBuilder()
                .addRevokedKeys(RevokedKey.newBuilder().setKeyHash(tls.getKeyHash()))
                .build();
        ClientConfig config = server.prepareClient(authority.issueAdminCertificate("admin", ONE_DAY));

        try (AdminClient admin = new AdminClient(config)) {
            admin.fetchShardMap(server.address, ONE_DAY).join();

            assertThatThrownBy(admin.getStatus(server.address, ONE_DAY)::join).hasMessageContaining("is revoked");
        }
    }

    @Test
    void allowsAnAdminEverythingButFrames() throws Exception {
        TlsFiles files = authority.issueAdminCertificate("admin", ONE_DAY);
        Channel channel = openChannel(files);

        assertThat(executeRequest(channel)).isEqualTo(Status.Code.OK);
        assertThat(takeNext(server.calls).getIsPrivileged()).isTrue();
        assertThat(getNodeStatus(channel)).isEqualTo(Status.Code.OK);
        assertThat(openPeerStream(files).awaitCloseCause()).contains("requires role NODE");
    }

    @Test
    void givesNothingToAConnectionWithoutAValidCertificate() throws Exception {
        TlsFiles foreign = issueForeignCertificate();
        List<SslContext> contexts = Arrays.asList(
                null,
                GrpcSslContexts.forClient()
                        .trustManager(nodeFiles.ca().toFile())
                        .build(),
                authority
                        .issueAdminCertificate("expired", Duration.ofMinutes(-1))
                        .createClientContext(),
                foreign.createClientContext());

        for (SslContext context : contexts) {
            assertThat(openClientStream(server, context).isAccepted()).isFalse();
            Channel channel = server.openChannel(context);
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
        try (StubServer other = new StubServer(TestPorts.reserveAddress(), () -> clientAsServer)) {
            assertThat(executeRequest(other.openChannel(tls.getContexts().client())))
                    .isEqualTo(Status.Code.UNAVAILABLE);
            assertThat(openClientStream(other, tls.getContexts().client()).isAccepted())
                    .isFalse();
        }
    }

    @Test
    void refusesAServerWhoseCertificateNamesAnotherHost() throws Exception {
        NodeTls otherTls =
                new NodeTls(authority.issueNodeCertificate("b1", List.of("db.example"), ONE_DAY), "db.example:7400");
        try (StubServer other = new StubServer(TestPorts.reserveAddress(), otherTls::getServerContext)) {
            assertThat(executeRequest(other.openChannel(tls.getContexts().client())))
                    .isEqualTo(Status.Code.UNAVAILABLE);
            assertThat(openClientStream(other, tls.getContexts().client()).isAccepted())
                    .isFalse();
        }
    }

    @Test
    void endsAStreamWhoseCertificateExpires() throws Exception {
        assertThat(executeRequest(openChannel(nodeFiles))).isEqualTo(Status.Code.OK);
        TlsFiles files = authority.issueClientCertificate("client", "", Duration.ofSeconds(3));
        Channel channel = openChannel(files);
        TestStream framedStream = openClientStream(server, files.createClientContext());
        var stream = KopraGrpc.newBlockingV2Stub(channel).executeBatches();
        Callable<Object> probe = () -> {
            stream.write(RequestBatch.getDefaultInstance());
            return stream.read();
        };
        assertThat(getCode(probe)).isEqualTo(Status.Code.OK);

        waitUntil("the stream is refused", () -> getCode(probe) == Status.Code.UNAUTHENTICATED);

        // After GOAWAY the channel connects again, and can neither resume its session nor pass a new handshake.
        waitUntil("the channel's next handshake fails", () -> {
            assertThat(executeRequest(channel)).isIn(Status.Code.UNAUTHENTICATED, Status.Code.UNAVAILABLE);
            return server.rpcServer.getFailedHandshakeCount() > 0;
        });
        framedStream.sendData(RequestBatch.getDefaultInstance());
        assertThat(framedStream.awaitCloseCause()).contains("certificate expired at");
    }

    @Test
    void refusesAnAdminCallForAnotherMember() throws Exception {
        // Is never dialed: dialAddresses maps it to the server.
        String otherAddress = "127.0.0.1:1";
        server.shardMap = server.shardMap.toBuilder()
                .addMembers(Member.newBuilder().setAddress(otherAddress))
                .build();
        ClientConfig config = new ClientConfig(
                "a", Map.of("a", List.of(otherAddress)), nodeFiles, Map.of("a", Map.of(otherAddress, server.address)));
        try (AdminClient admin = new AdminClient(config)) {
            assertThatThrownBy(admin.getStatus(otherAddress, Fixtures.TIMEOUT)::join)
                    .hasMessageContaining("has reached the node at " + server.address);
        }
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

    @Test
    void clientLoadsFilesThatWereUnreadableWhenTheyChanged() throws Exception {
        server.shardMap = ShardMap.newBuilder().setVersion(1).build();
        TlsFiles files = issueForeignCertificate();
        TlsFiles renewed = authority.issueAdminCertificate("renewed", ONE_DAY);
        FileTime renewalTime = FileTime.fromMillis(1_000_000);
        try (AdminClient admin =
                new AdminClient(new ClientConfig("a", Map.of("a", List.of(server.address)), files, Map.of()))) {
            Files.copy(renewed.key(), files.key(), StandardCopyOption.REPLACE_EXISTING);
            Files.setLastModifiedTime(Files.writeString(files.certificate(), "unreadable"), renewalTime);
            assertThatThrownBy(admin.fetchShardMap(server.address, Fixtures.TIMEOUT)::join)
                    .hasCauseInstanceOf(KopraException.class);

            // Like chmod, this leaves the modification time unchanged.
            Files.copy(renewed.certificate(), files.certificate(), StandardCopyOption.REPLACE_EXISTING);
            Files.setLastModifiedTime(files.certificate(), renewalTime);

            Fixtures.waitUntil(
                    "the client connects",
                    () -> admin.fetchShardMap(server.address, Fixtures.TIMEOUT)
                            .handle((_, failure) -> failure == null)
                            .join());
        }
    }

    @Test
    void expiredCertificateGetsNoChangeAndItsAdminClientConnectsAgain() throws Exception {
        assertThat(executeRequest(openChannel(nodeFiles))).isEqualTo(Status.Code.OK);
        BlockingQueue<Consumer<Response>> watches = new LinkedBlockingQueue<>();
        server.callHandler = (_, onResponse) -> watches.add(onResponse);
        TlsFiles files = authority.issueAdminCertificate("console", Duration.ofSeconds(6));
        try (AdminClient admin =
                new AdminClient(new ClientConfig("a", Map.of("a", List.of(server.address)), files, Map.of()))) {
            Callable<Boolean> isAccepted = () -> admin.fetchShardMap(server.address, Fixtures.TIMEOUT)
                    .handle((_, failure) -> failure == null)
                    .join();
            CompletableFuture<Response> watch = admin.callMethod(
                    server.address, KopraGrpc.getExecuteMethod(), Request.getDefaultInstance(), Fixtures.TIMEOUT);
            Consumer<Response> onResponse = takeNext(watches);
            authority.renewCertificate("console", ONE_DAY);

            waitUntil("the certificate expires", () -> !isAccepted.call());
            assertThat(isAccepted.call()).isTrue();

            server.reactor.submitEvent(
                    Priority.CLIENT,
                    () -> onResponse.accept(Response.newBuilder()
                            .addChanges(Change.getDefaultInstance())
                            .build()));
            assertThat(watch.join().getError().getMessage()).contains("certificate expired");
        }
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

    private TestStream openPeerStream(TlsFiles files) {
        return TestStream.openStream(
                server, files.createClientContext(), StreamKind.STREAM_KIND_PEER_LIVE, Network.PROTOCOL_VERSION);
    }

    private static TestStream openClientStream(StubServer target, SslContext sslContext) {
        return TestStream.openStream(target, sslContext, StreamKind.STREAM_KIND_CLIENT, ClientProtocol.VERSION);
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
