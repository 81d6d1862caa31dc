package io.kopra.server.rpc;

import static io.kopra.server.Fixtures.takeNext;
import static io.kopra.server.Fixtures.waitUntil;
import static io.kopra.server.rpc.KopraServiceTest.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestBatch;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ResponseBatch;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.StreamKind;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.client.transport.ClientProtocol;
import io.kopra.client.transport.FrameType;
import io.kopra.core.environment.Network;
import io.kopra.core.proto.Frame;
import io.kopra.junit.TestPorts;
import io.kopra.server.Fixtures;
import io.kopra.server.StubServer;
import io.kopra.server.TestStream;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ClientStreamTest {
    private static final ByteString ONE_MIB = ByteString.copyFrom(new byte[1 << 20]);

    private StubServer server;
    private TestStream stream;

    @BeforeEach
    void startServer() throws Exception {
        server = new StubServer(TestPorts.reserveAddress(), null);
        stream = openStream(StreamKind.STREAM_KIND_CLIENT);
    }

    @AfterEach
    void stopServer() throws InterruptedException {
        server.close();
    }

    @Test
    void answersWithNoOtherThreadThanTheEventLoop() throws Exception {
        CountDownLatch released = new CountDownLatch(1);
        server.ioThreads.getGroup().execute(() -> Uninterruptibles.awaitUninterruptibly(released));
        server.ioThreads.getHandshakeThread().execute(() -> Uninterruptibles.awaitUninterruptibly(released));
        try {
            stream.sendData(createBatch(1, 100));

            assertThat(ResponseBatch.parseFrom(takeNext(stream.payloads)).getResponsesCount())
                    .isEqualTo(100);
        } finally {
            released.countDown();
        }
    }

    @Test
    void handlesAControlFrameBeforeRequestsThatArrivedEarlier() throws Exception {
        List<TestStream> clients = Stream.generate(() -> openStream(StreamKind.STREAM_KIND_CLIENT))
                .limit(20)
                .toList();
        TestStream peer =
                TestStream.openStream(server, null, StreamKind.STREAM_KIND_PEER_CONTROL, Network.PROTOCOL_VERSION);
        AtomicInteger earlierCallCount = new AtomicInteger();
        server.callHandler = (_, _) -> earlierCallCount.addAndGet(server.frames.isEmpty() ? 1 : 0);
        RequestBatch watch = RequestBatch.newBuilder()
                .addRequests(KopraServiceTest.createWatch(0))
                .build();

        CountDownLatch released = server.blockLoop();
        clients.forEach(client -> client.sendData(watch));
        peer.sendData(Frame.getDefaultInstance());
        server.clientThreads.submit(() -> {}).sync();
        released.countDown();

        waitUntil("every request has run", () -> server.calls.size() == clients.size());
        assertThat(earlierCallCount).hasValue(0);
    }

    @Test
    void refusesARequestThatWaitedTooLongBehindAnotherClient() throws Exception {
        server.maxQueuedNanos = AdmissionQueue.MAX_QUEUED_NANOS;
        TestStream other = openStream(StreamKind.STREAM_KIND_CLIENT);
        server.callHandler = (call, onResponse) -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(AdmissionQueue.MAX_QUEUED_NANOS));
            onResponse.accept(StubServer.createResponse(call).build());
        };

        CountDownLatch released = server.blockLoop();
        stream.sendData(createBatch(1, 1));
        other.sendData(createBatch(1, 1));
        server.clientThreads.submit(() -> {}).sync();
        released.countDown();

        assertThat(List.of(
                        readResponses(stream, 1).getFirst(),
                        readResponses(other, 1).getFirst()))
                .extracting(response -> response.getError().getCode())
                .contains(ErrorCode.OVERLOADED);
    }

    @Test
    void stopsTheNodeIfTheProtocolThrows() throws Exception {
        IllegalStateException failure = new IllegalStateException("protocol failure");
        server.callHandler = (call, onResponse) -> {
            onResponse.accept(StubServer.createResponse(call).build());
            throw failure;
        };

        stream.sendData(createBatch(1, 2));

        stream.awaitCloseCause();
        assertThat(server.failures.removeFirst()).isSameAs(failure);
        assertThat(server.calls).hasSize(1);
        assertThat(stream.payloads).isEmpty();
    }

    @Test
    void leavesTheEventLoopAfterManyLargeResponsesAndLosesNone() throws Exception {
        server.callHandler = (call, onResponse) -> onResponse.accept(
                StubServer.createResponse(call).setResult(ONE_MIB).build());
        for (int firstId = 1; firstId < 30; firstId += 10) {
            stream.sendData(createBatch(firstId, 10));
        }

        assertThat(readResponses(stream, 30))
                .allMatch(response -> response.getResult().equals(ONE_MIB))
                .extracting(Response::getRequestId)
                .isEqualTo(LongStream.rangeClosed(1, 30).boxed().toList());

        CountDownLatch released = server.blockLoop();
        long iterationCount = server.reactor.getIterationCount();
        stream.sendData(createBatch(31, 1).toBuilder().setClusterId("other").build());
        assertThat(readResponses(stream, 1).getFirst().getError().getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
        assertThat(server.reactor.getIterationCount()).isEqualTo(iterationCount);
        released.countDown();
    }

    @Test
    void boundsUnreadResponsesAndReleasesEverythingWithTheConnection() throws Exception {
        server.callHandler = (call, onResponse) -> onResponse.accept(
                StubServer.createResponse(call).setResult(ONE_MIB).build());
        stream.getChannel().config().setAutoRead(false);

        stream.sendData(createBatch(1, 200));
        waitUntil("every request has run", () -> server.calls.size() == 200);
        assertThat(server.kopraService.getUnsentBytes())
                .isBetween(1L << 20, ClientConnection.MAX_UNSENT_BYTES * 2 + (4 << 20));

        stream.getChannel().close().sync();
        assertThat(takeNext(server.closedConnectionIds))
                .isEqualTo(server.calls.element().getConnectionId());
        waitUntil("nothing is unsent", () -> server.kopraService.getUnsentBytes() == 0);
    }

    @Test
    void takesALargeBatchOnlyOnABulkStream() throws Exception {
        RequestBatch batch = RequestBatch.newBuilder()
                .addRequests(Request.newBuilder().setGroupId("g".repeat(ClientProtocol.MAX_BATCH_BYTES)))
                .build();
        TestStream bulk = openStream(StreamKind.STREAM_KIND_CLIENT_BULK);

        bulk.sendData(batch);
        sendDataHeader(stream, batch.getSerializedSize());

        assertThat(readResponses(bulk, 1).getFirst().hasError()).isFalse();
        assertThat(stream.awaitCloseCause()).contains("limit of " + ClientProtocol.MAX_BATCH_BYTES);
    }

    @Test
    void countsAnUnfinishedFrameUntilItsConnectionCloses() throws Exception {
        sendDataHeader(stream, 1 << 20);
        stream.getChannel()
                .writeAndFlush(Unpooled.wrappedBuffer(new byte[512 << 10]))
                .sync();
        waitUntil("the frame is counted", () -> server.rpcServer.getUnfinishedBytes() >= 512 << 10);

        stream.getChannel().close().sync();

        waitUntil("nothing is unfinished", () -> server.rpcServer.getUnfinishedBytes() == 0);
    }

    @Test
    void namesTheCauseOfEachRefusal() throws Exception {
        TestStream malformed = openStream(StreamKind.STREAM_KIND_CLIENT);
        sendDataHeader(malformed, 1);
        malformed
                .getChannel()
                .writeAndFlush(Unpooled.wrappedBuffer(new byte[] {10}))
                .sync();
        stream.sendData(createBatch(1, ClientProtocol.MAX_BATCH_REQUESTS + 1));

        assertThat(malformed.awaitCloseCause()).contains("Malformed batch");
        assertThat(stream.awaitCloseCause()).contains("The batch's request count");
        assertThat(TestStream.openStream(server, null, StreamKind.STREAM_KIND_CLIENT, 99)
                        .awaitCloseCause())
                .contains("version 99");
        assertThat(server.calls).isEmpty();
    }

    @Test
    void sendsKeepalivesWhileAFrameArrives() throws Exception {
        stream.getChannel()
                .writeAndFlush(
                        Unpooled.buffer().writeByte(FrameType.DATA.getCode()).writeInt(1 << 19))
                .sync();

        waitUntil("a keepalive arrives", () -> {
            stream.getChannel().writeAndFlush(Unpooled.buffer().writeByte(0)).sync();
            return stream.hasKeepalive;
        });
    }

    @Test
    void nodeThatIsNotRunningNeitherOffersItsMapNorDeniesAnotherCluster() throws Exception {
        server.shardMap =
                ShardMap.newBuilder().setClusterId("earlier").setVersion(7).build();
        for (boolean isRunning : List.of(false, true)) {
            server.isRunning = isRunning;
            stream.sendData(
                    createBatch(1, 1).toBuilder().setClusterId("current").build());
            ResponseBatch batch = ResponseBatch.parseFrom(takeNext(stream.payloads));

            assertThat(batch.getShardMapVersion()).isEqualTo(isRunning ? 7 : 0);
            assertThat(batch.getResponses(0).getError().getCode())
                    .isEqualTo(isRunning ? ErrorCode.PERMISSION_DENIED : ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void adminClientPrefersTheMapOfARunningNode() throws Exception {
        server.shardMap =
                ShardMap.newBuilder().setClusterId("earlier").setVersion(7).build();
        server.isRunning = false;
        StubServer other = new StubServer(TestPorts.reserveAddress(), null);
        other.shardMap =
                ShardMap.newBuilder().setClusterId("current").setVersion(1).build();
        Map<String, List<String>> seeds = Map.of("a", List.of(server.address, other.address));
        ClientConfig config = new ClientConfig("a", seeds, null, Map.of());
        try (AdminClient admin = new AdminClient(config);
                AdminClient newAdmin = new AdminClient(config)) {
            // Only the node that is not running has a connection yet, so it answers first.
            admin.fetchShardMap(server.address, Fixtures.TIMEOUT).join();
            assertThat(admin.fetchShardMap(Fixtures.TIMEOUT).join()).isEqualTo(other.shardMap);

            other.shardMap = ShardMap.getDefaultInstance();
            assertThat(newAdmin.fetchShardMap(Fixtures.TIMEOUT).join()).isEqualTo(server.shardMap);
            // A client stays with the cluster that it has reached.
            assertThatThrownBy(admin.fetchShardMap(Fixtures.TIMEOUT)::join).hasCauseInstanceOf(KopraException.class);
        } finally {
            other.close();
        }
    }

    private TestStream openStream(StreamKind kind) {
        return TestStream.openStream(server, null, kind, ClientProtocol.VERSION);
    }

    private static void sendDataHeader(TestStream target, int payloadBytes) throws InterruptedException {
        target.getChannel()
                .writeAndFlush(Unpooled.buffer().writeByte('D').writeInt(payloadBytes))
                .sync();
    }

    private static List<Response> readResponses(TestStream source, int minCount) throws Exception {
        List<Response> responses = new ArrayList<>();
        while (responses.size() < minCount) {
            responses.addAll(ResponseBatch.parseFrom(takeNext(source.payloads)).getResponsesList());
        }
        return responses;
    }
}
