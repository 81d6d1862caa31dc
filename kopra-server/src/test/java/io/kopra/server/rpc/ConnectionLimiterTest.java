package io.kopra.server.rpc;

import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.StatusException;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.GetShardMapRequest;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestBatch;
import io.kopra.api.proto.ResponseBatch;
import io.kopra.api.proto.StreamKind;
import io.kopra.api.proto.WatchRequest;
import io.kopra.client.config.Addresses;
import io.kopra.client.config.TlsFiles;
import io.kopra.client.transport.ClientProtocol;
import io.kopra.core.environment.Network;
import io.kopra.junit.TestPorts;
import io.kopra.server.Fixtures;
import io.kopra.server.StubServer;
import io.kopra.server.TestStream;
import io.kopra.server.security.CertificateAuthority;
import io.kopra.server.security.NodeTls;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.Http2StreamChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
@Tag("slow")
class ConnectionLimiterTest {
    private static final ConnectionLimits LIMITS = new ConnectionLimits(3, 5, 3, 4 << 20, Long.MAX_VALUE);
    private static final Duration ONE_DAY = Duration.ofDays(1);

    /** The node must buffer the responses that a stream's client has not read, beyond this. */
    private static final int CLIENT_WINDOW_BYTES = 1 << 10;

    private static final Request WATCH =
            Request.newBuilder().setWatch(WatchRequest.getDefaultInstance()).build();

    private NodeTls tls;
    private TlsFiles clientFiles;
    private TlsFiles adminFiles;
    private StubServer server;
    private ManagedChannel channel;
    private ManagedChannel otherChannel;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException, StatusException {
        CertificateAuthority authority = CertificateAuthority.createAuthority(directory, ONE_DAY);
        tls = new NodeTls(authority.issueNodeCertificate("a1", List.of("127.0.0.1"), ONE_DAY), "127.0.0.1:7400");
        clientFiles = authority.issueClientCertificate("client", "", ONE_DAY);
        adminFiles = authority.issueAdminCertificate("admin", ONE_DAY);
        server = new StubServer(TestPorts.reserveAddress(), tls::getServerContext, LIMITS);
        channel = openConnection(clientFiles);
        otherChannel = openConnection(clientFiles);
    }

    @AfterEach
    void stopServer() throws InterruptedException {
        server.close();
    }

    @Test
    void refusesAClientButNotAnAdminAtTheConnectionLimit() throws Exception {
        openConnection(clientFiles);

        assertThatThrownBy(() -> openConnection(clientFiles)).isInstanceOf(StatusException.class);
        openConnection(adminFiles);
        assertThat(channel.getState(false)).isEqualTo(ConnectivityState.READY);

        channel.shutdownNow();

        waitUntil("another client is admitted", this::canConnect);
    }

    @Test
    void refusesAnAdminButNotAPeerAtTheSocketLimit() throws Exception {
        for (int socketCount = 2; socketCount < LIMITS.maxSocketCount(); socketCount++) {
            assertThat(openStream(adminFiles).isAccepted()).isTrue();
        }

        assertThat(openStream(adminFiles).awaitCloseCause()).contains("limit of 5 connections");
        assertThatThrownBy(() -> openConnection(adminFiles)).isInstanceOf(StatusException.class);
        assertThat(TestStream.openStream(
                                server,
                                tls.getContexts().client(),
                                StreamKind.STREAM_KIND_PEER_CONTROL,
                                Network.PROTOCOL_VERSION)
                        .isAccepted())
                .isTrue();
    }

    @Test
    void leavesHalfOfTheFileDescriptorsToStorageAndPeers() {
        ConnectionLimits limits = ConnectionLimits.computeLimits(16L << 30, 1_024);

        assertThat(limits.maxHandshakeCount() + limits.maxSocketCount()).isEqualTo(512);
        assertThat(limits.maxClientCount()).isBetween(256, limits.maxSocketCount() - 1);
    }

    @Test
    void closesAFramedStreamThatLeavesItsResponsesUnread() throws Exception {
        respondWithBytes(1 << 20);
        TestStream stream = openStream(clientFiles);
        stream.getChannel().config().setAutoRead(false);

        stream.sendData(KopraServiceTest.createBatch(1, 30));

        assertThat(Fixtures.takeNext(server.closedConnectionIds))
                .isEqualTo(server.calls.element().getConnectionId());
        getShardMap(otherChannel);
        waitUntil("nothing is unsent", () -> server.kopraService.getUnsentBytes() == 0);
    }

    @Test
    void endsTheOldestHandshakeAtTheConnectionLimit() throws Exception {
        InetSocketAddress address = Addresses.parseAddress(server.address);
        try (Closer closer = Closer.create()) {
            List<Socket> silentSockets = new ArrayList<>();
            while (silentSockets.size() < LIMITS.maxHandshakeCount()) {
                silentSockets.add(closer.register(new Socket(address.getHostString(), address.getPort())));
            }

            openConnection(adminFiles);

            // TLS itself ends a silent handshake after 10 s.
            silentSockets.getFirst().setSoTimeout(5_000);
            assertThatCode(silentSockets.getFirst().getInputStream()::readAllBytes)
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void closesAConnectionWithTooManyOpenCalls() throws Exception {
        server.callHandler = (_, _) -> {};
        var stub = KopraGrpc.newBlockingV2Stub(channel);
        var firstWatch = stub.watch(WATCH);
        long maxCallCount = LIMITS.maxBytes() / MeteredGrpcSocket.BYTES_PER_CALL;
        for (int callCount = 1; callCount < maxCallCount; callCount++) {
            var _ = stub.watch(WATCH);
        }
        waitUntil("every watch has started", () -> server.calls.size() == maxCallCount);

        var _ = stub.watch(WATCH);

        assertThatThrownBy(firstWatch::read).hasMessageContaining("above the node's limit of " + LIMITS.maxBytes());
        assertOnlyTheLargestConnectionCloses();
    }

    @Test
    void refusesUnaryCallsInsteadOfClosingTheirConnection() throws Exception {
        server.callHandler = (_, _) -> {};
        var stub = KopraGrpc.newFutureStub(channel);
        for (int callCount = 0; callCount < 2 * LIMITS.maxBytes() / MeteredGrpcSocket.BYTES_PER_CALL; callCount++) {
            var _ = stub.execute(Request.getDefaultInstance());
        }

        assertThat(stub.execute(Request.getDefaultInstance()).get().getError().getCode())
                .isEqualTo(ErrorCode.OVERLOADED);
        assertThat(server.closedConnectionIds).isEmpty();
    }

    @Test
    void closesAConnectionThatKeepsSendingOnAPausedStream() throws Exception {
        respondWithBytes(1 << 20);
        ClientCall<RequestBatch, ResponseBatch> stream = openUnreadStream();
        stream.sendMessage(createBatch(0));
        waitUntil("the stream is paused", () -> server.kopraService.getUnsentBytes() > 1 << 20);
        respondWithBytes(0);

        for (int sentMibCount = 0; sentMibCount < 8; sentMibCount++) {
            stream.sendMessage(createBatch(1 << 20));
        }

        assertOnlyTheLargestConnectionCloses();
    }

    @Test
    void closesAConnectionWhoseStreamsEachLeaveOneResponseUnread() throws Exception {
        respondWithBytes(512 << 10);

        for (int streamCount = 0; streamCount < 16; streamCount++) {
            openUnreadStream().sendMessage(createBatch(0));
        }

        assertOnlyTheLargestConnectionCloses();
    }

    @Test
    void closesAConnectionThatSendsUnfinishedMessagesOneByteAtATime() throws Exception {
        RawConnection connection = new RawConnection(server, clientFiles.createClientContext());
        List<Http2StreamChannel> streams =
                Stream.generate(() -> connection.startCall(_ -> {})).limit(50).toList();
        byte[] messageStart =
                ByteBuffer.allocate(500).put((byte) 0).putInt(1 << 20).array();

        for (Http2StreamChannel stream : streams) {
            for (int index = 0; index < messageStart.length; index++) {
                var _ = stream.writeAndFlush(new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(messageStart, index, 1)))
                        .awaitUninterruptibly();
            }
        }

        waitUntil("the connection has closed", () -> !connection.isOpen());
        assertThat(channel.getState(false)).isEqualTo(ConnectivityState.READY);
    }

    @Test
    void countsUnreadReflectionResponsesUntilTheirStreamEnds() throws Exception {
        var stream = ServerReflectionGrpc.newBlockingV2Stub(channel).serverReflectionInfo();

        stream.write(ServerReflectionRequest.newBuilder()
                .setFileContainingSymbol(KopraGrpc.SERVICE_NAME)
                .build());

        waitUntil("the response is counted", () -> server.kopraService.getUnsentBytes() > CLIENT_WINDOW_BYTES);
        stream.cancel("The test ends the stream", null);
        waitUntil("nothing is unsent", () -> server.kopraService.getUnsentBytes() == 0);
    }

    private void assertOnlyTheLargestConnectionCloses() throws Exception {
        waitUntil("the connection has closed", () -> isClosed(channel));
        assertThat(otherChannel.getState(false)).isEqualTo(ConnectivityState.READY);
        getShardMap(otherChannel);
        channel.shutdownNow();
        otherChannel.shutdownNow();
        waitUntil("nothing is counted", () -> server.rpcServer.getConnectionBytes() == 0);
    }

    private ClientCall<RequestBatch, ResponseBatch> openUnreadStream() {
        ClientCall<RequestBatch, ResponseBatch> stream =
                channel.newCall(KopraGrpc.getExecuteBatchesMethod(), CallOptions.DEFAULT);
        stream.start(new ClientCall.Listener<>() {}, new Metadata());
        return stream;
    }

    private void respondWithBytes(int byteCount) {
        ByteString result = ByteString.copyFrom(new byte[byteCount]);
        server.callHandler = (call, onResponse) -> onResponse.accept(
                StubServer.createResponse(call).setResult(result).build());
    }

    private ManagedChannel openConnection(TlsFiles files) throws StatusException {
        ManagedChannel newChannel = server.openChannel(files.createClientContext(), CLIENT_WINDOW_BYTES);
        getShardMap(newChannel);
        return newChannel;
    }

    private boolean canConnect() {
        try {
            openConnection(clientFiles);
            return true;
        } catch (StatusException _) {
            return false;
        }
    }

    private static boolean isClosed(ManagedChannel channel) {
        return channel.getState(false) != ConnectivityState.READY;
    }

    private static void getShardMap(ManagedChannel channel) throws StatusException {
        KopraGrpc.newBlockingV2Stub(channel).getShardMap(GetShardMapRequest.getDefaultInstance());
    }

    private static RequestBatch createBatch(int groupIdLength) {
        return RequestBatch.newBuilder()
                .addRequests(Request.newBuilder().setGroupId("g".repeat(groupIdLength)))
                .build();
    }

    private TestStream openStream(TlsFiles files) {
        return TestStream.openStream(
                server, files.createClientContext(), StreamKind.STREAM_KIND_CLIENT, ClientProtocol.VERSION);
    }
}
