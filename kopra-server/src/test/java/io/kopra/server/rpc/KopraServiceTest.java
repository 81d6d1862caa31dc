package io.kopra.server.rpc;

import static io.kopra.server.Fixtures.takeNext;
import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.StatusException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.stub.BlockingClientCall;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.GetShardMapRequest;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestBatch;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ResponseBatch;
import io.kopra.api.proto.WatchRequest;
import io.kopra.api.proto.Writes;
import io.kopra.core.proto.Call;
import io.kopra.junit.KnownBug;
import io.kopra.junit.TestPorts;
import io.kopra.server.Fixtures;
import io.kopra.server.StubServer;
import io.kopra.server.reactor.Priority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class KopraServiceTest {
    private static final ByteString ONE_MIB = ByteString.copyFrom(new byte[1 << 20]);
    private static final long PIN_ID = 8;
    private static final Request FIRST_READ = Request.newBuilder()
            .setRead(ReadRequest.newBuilder().setCreatesPin(true))
            .build();

    private StubServer server;
    private ManagedChannel channel;
    private KopraGrpc.KopraBlockingV2Stub stub;

    @BeforeEach
    void startServer() throws Exception {
        server = new StubServer(TestPorts.reserveAddress(), null);
        channel = server.openChannel(null);
        stub = KopraGrpc.newBlockingV2Stub(channel);
        // A blocking stream on a channel that is still connecting starts only when it is read.
        stub.getShardMap(GetShardMapRequest.getDefaultInstance());
    }

    @AfterEach
    void stopServer() throws InterruptedException {
        server.close();
    }

    @Test
    void executesNoRequestForAnotherCluster() throws Exception {
        var stream = stub.executeBatches();

        stream.write(createBatch(1, 2).toBuilder().setClusterId("old-cluster").build());
        assertThat(stream.read().getResponsesList())
                .extracting(response -> response.getError().getCode())
                .containsExactly(ErrorCode.PERMISSION_DENIED, ErrorCode.PERMISSION_DENIED);
        assertThat(server.calls).isEmpty();

        stream.write(createBatch(3, 1).toBuilder()
                .setClusterId(StubServer.CLUSTER_ID)
                .build());
        assertThat(stream.read().getResponses(0).hasError()).isFalse();
    }

    @Test
    void answersOneIterationInOneBatchAndEndsAfterTheLastResponse() throws Exception {
        var stream = stub.executeBatches();
        stream.write(createBatch(1, 100));
        stream.halfClose();

        ResponseBatch batch = stream.read();

        assertThat(batch.getResponsesCount()).isEqualTo(100);
        assertThat(batch.getShardMapVersion()).isEqualTo(StubServer.SHARD_MAP_VERSION);
        assertThat(stream.read()).isNull();
    }

    @Test
    void answersAnEmptyBatch() throws Exception {
        var stream = stub.executeBatches();
        stream.write(RequestBatch.getDefaultInstance());

        assertThat(stream.read().getResponsesList()).isEmpty();
    }

    @Test
    void refusesOnlyTheMalformedRequestOfABatch() throws Exception {
        var stream = stub.executeBatches();
        stream.write(
                createMalformedBatch().toBuilder().mergeFrom(createBatch(1, 2)).build());

        List<Response> responses = readResponses(stream, 3);

        assertThat(responses).filteredOn(Response::hasError).singleElement().satisfies(response -> {
            assertThat(response.getRequestId()).isEqualTo(9);
            assertThat(response.getError().getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
            assertThat(response.getError().getMessage()).contains("UTF-8");
        });
    }

    @Test
    void refusesOversizedRequestsBeforeDecodingThem() throws Exception {
        Mutation largeMutation = Mutation.newBuilder().setDelete(ONE_MIB).build();

        assertThat(stub.execute(createCommit(largeMutation, 25)).getError().getMessage())
                .contains("size in bytes", "limit of " + Limits.MAX_WIRE_MESSAGE_BYTES);
        Response response = stub.execute(createCommit(Mutation.getDefaultInstance(), RequestDecoder.MAX_FIELDS));
        assertThat(response.getError().getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        assertThat(response.getError().getMessage()).contains("field count");
        assertThat(server.calls).isEmpty();
        assertThat(stub.execute(createCommit(largeMutation, 16)).hasError()).isFalse();
    }

    @Test
    void tellsTheProtocolHowMuchARequestWithManyFieldsHasExpanded() throws Exception {
        Mutation mutation = Mutation.newBuilder().setDelete(ByteString.EMPTY).build();

        stub.execute(createCommit(mutation, 1));
        stub.execute(createCommit(mutation, 1_000));

        assertThat(server.calls.remove().getExpansionBytes()).isZero();
        Call largeCall = server.calls.remove();
        assertThat(largeCall.getExpansionBytes()).isGreaterThan(10 * largeCall.getSerializedSize());
    }

    @Test
    void endsAStreamWhoseBatchHasTooManyRequests() throws Exception {
        var stream = stub.executeBatches();
        stream.write(createBatch(1, RequestDecoder.MAX_BATCH_REQUESTS + 1));

        assertThatThrownBy(stream::read).hasMessageContaining("RESOURCE_EXHAUSTED: The batch's request count");
    }

    @Test
    void refusesRequestsAboveTheQueueLimitWhileTheLoopIsBusy() throws Exception {
        int requestCount = 30_000;
        CountDownLatch released = server.blockLoop();
        var stream = stub.executeBatches();
        stream.write(createBatch(1, requestCount));

        List<Response> responses = readResponses(stream, 1);
        assertThat(responses).allMatch(response -> response.getError().getCode() == ErrorCode.OVERLOADED);
        released.countDown();
        responses.addAll(readResponses(stream, requestCount - responses.size()));

        assertThat(responses.stream()
                        .mapToLong(Response::getRequestId)
                        .distinct()
                        .count())
                .isEqualTo(requestCount);
        assertThat(responses).filteredOn(response -> !response.hasError()).hasSameSizeAs(server.calls);
        assertThat(stub.execute(Request.getDefaultInstance()).hasError()).isFalse();
    }

    @Test
    void refusesARequestThatWaitedTooLongButNotAWatch() throws Exception {
        server.maxQueuedNanos = AdmissionQueue.MAX_QUEUED_NANOS;
        CountDownLatch released = server.blockLoop();
        var stream = stub.executeBatches();
        stream.write(createBatch(1, 1).toBuilder().addRequests(createWatch(0)).build());
        // The refusal of a malformed request, from the I/O thread, shows that the first batch is queued.
        stream.write(createMalformedBatch());
        assertThat(stream.read().getResponses(0).getError().getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);

        Thread.sleep(Duration.ofNanos(AdmissionQueue.MAX_QUEUED_NANOS));
        released.countDown();

        assertThat(readResponses(stream, 2))
                .extracting(response -> response.getError().getCode())
                .containsExactly(ErrorCode.OVERLOADED, ErrorCode.ERROR_CODE_UNSPECIFIED);
    }

    @Test
    void refusesUnaryCallsUnreadWhileTheLoopIsBehindAndThenRecovers() throws Exception {
        server.maxQueuedNanos = AdmissionQueue.MAX_QUEUED_NANOS;
        CountDownLatch started = new CountDownLatch(1);
        CountDownLatch finished = new CountDownLatch(1);
        var defaultHandler = server.callHandler;
        server.callHandler = (call, onResponse) -> {
            started.countDown();
            Uninterruptibles.awaitUninterruptibly(finished);
            defaultHandler.accept(call, onResponse);
        };
        CountDownLatch released = server.blockLoop();
        var stream = stub.executeBatches();
        stream.write(RequestBatch.newBuilder()
                .addAllRequests(Collections.nCopies(1_000, createWatch(0)))
                .build());
        stream.write(createMalformedBatch());
        stream.read();
        Thread.sleep(Duration.ofNanos(AdmissionQueue.MAX_QUEUED_NANOS));
        released.countDown();
        started.await();

        try {
            Request largeCommit =
                    createCommit(Mutation.newBuilder().setDelete(ONE_MIB).build(), 1);
            Response refusal =
                    stub.execute(largeCommit.toBuilder().setRequestId(300).build());

            assertThat(refusal.getRequestId()).isEqualTo(300);
            assertThat(refusal.getError().getCode()).isEqualTo(ErrorCode.OVERLOADED);
        } finally {
            finished.countDown();
        }
        waitUntil("the backlog has ended", () -> server.calls.size() == 1_000);
        assertThat(stub.execute(Request.getDefaultInstance()).hasError()).isFalse();
        assertThat(server.calls).noneMatch(call -> call.getRequest().hasCommit());
    }

    @Test
    void takesTheRequestsOfAShortPauseForNoBacklog() throws Exception {
        List<Boolean> backlogStates = new CopyOnWriteArrayList<>();
        server.callHandler = (call, _) -> backlogStates.add(server.requests.isBacklogged(call.getCertificateId()));
        var stream = stub.executeBatches();
        stream.write(createMalformedBatch());
        stream.read();
        CountDownLatch released = server.blockLoop();
        stream.write(RequestBatch.newBuilder()
                .addAllRequests(Collections.nCopies(1_000, createWatch(0)))
                .build());
        stream.write(createMalformedBatch());
        stream.read();
        Thread.sleep(Duration.ofMillis(200));
        released.countDown();

        waitUntil("a request has run", () -> !backlogStates.isEmpty());
        assertThat(backlogStates.getFirst()).isFalse();
    }

    @Test
    void boundsTheResponsesOfAClientThatDoesNotRead() throws Exception {
        int requestCount = 200;
        server.callHandler = (call, onResponse) -> {
            Response.Builder response = StubServer.createResponse(call);
            boolean isCommit = call.getRequest().getRequestId() % 2 == 0;
            onResponse.accept((isCommit
                            ? response.setResult(ONE_MIB)
                            : response.addResults(QueryResult.newBuilder().setValue(ONE_MIB)))
                    .build());
        };
        var stream = stub.executeBatches();
        stream.write(createBatch(1, requestCount));
        waitUntil(
                "the limit is reached",
                () -> server.kopraService.getUnsentBytes() >= ClientConnection.MAX_UNSENT_BYTES);
        stream.write(createBatch(requestCount + 1, 1));

        Response otherResponse =
                KopraGrpc.newBlockingV2Stub(server.openChannel(null)).execute(Request.getDefaultInstance());

        assertThat(otherResponse.hasError()).isFalse();
        assertThat(server.kopraService.getUnsentBytes()).isLessThan(ClientConnection.MAX_UNSENT_BYTES + (4 << 20));
        assertThat(readResponses(stream, requestCount + 1))
                .filteredOn(Response::hasError)
                .isNotEmpty()
                .allMatch(response -> response.getError().getCode()
                        == (response.getRequestId() % 2 == 0 ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.OVERLOADED));
        waitUntil("nothing is unsent", () -> server.kopraService.getUnsentBytes() == 0);
    }

    @Test
    void continuesAWatchFromEachResponseUntilAFinalError() throws Exception {
        server.callHandler = (call, onResponse) -> {
            long position = call.getRequest().getWatch().getAfterPosition();
            Response.Builder response =
                    StubServer.createResponse(call).setPosition(position + 10).setHistoryId(-position - 10);
            assertThat(call.getRequest().getWatch().getHistoryId()).isEqualTo(-position);
            if (position == 25) {
                response.setError(KopraException.createError(ErrorCode.POSITION_TOO_OLD, "Too old"));
            }
            onResponse.accept(response.build());
        };

        var stream = stub.watch(createWatch(5));

        assertThat(stream.read().getPosition()).isEqualTo(15);
        assertThat(stream.read().getPosition()).isEqualTo(25);
        assertThat(stream.read().getError().getCode()).isEqualTo(ErrorCode.POSITION_TOO_OLD);
        assertThat(stream.read()).isNull();
    }

    @Test
    void retriesAWatchAfterRetryableErrors() throws Exception {
        var errors = List.of(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE, ErrorCode.NO_MAJORITY)
                .iterator();
        server.callHandler = (call, onResponse) -> onResponse.accept(
                errors.hasNext()
                        ? StubServer.createResponse(call)
                                .setError(KopraException.createError(errors.next(), "Retry"))
                                .build()
                        : StubServer.createResponse(call)
                                .setPosition(call.getRequest().getWatch().getAfterPosition() + 1)
                                .build());

        assertThat(stub.watch(createWatch(5)).read().getPosition()).isEqualTo(6);
    }

    @Test
    void reportsALastingErrorWithoutEndingTheWatch() throws Exception {
        server.callHandler = (call, onResponse) -> onResponse.accept(StubServer.createResponse(call)
                .setError(KopraException.createError(ErrorCode.NO_MAJORITY, "No majority"))
                .build());

        var stream = stub.watch(createWatch(5).toBuilder().setTimeoutMillis(1).build());

        assertThat(List.of(stream.read(), stream.read()))
                .allMatch(response -> response.getError().getCode() == ErrorCode.NO_MAJORITY);
    }

    @Test
    void shortensATimeoutToTheDeadlineOfItsCall() throws Exception {
        stub.withDeadlineAfter(Duration.ofSeconds(30))
                .execute(Request.newBuilder().setTimeoutMillis(60_000).build());
        assertThat(takeNext(server.calls).getRequest().getTimeoutMillis()).isBetween(1, 30_000);
    }

    @Test
    void sendsGoAwayWhenItDrainsAndFinishesTheOpenCalls() throws Exception {
        BlockingQueue<Consumer<Response>> responders = new LinkedBlockingQueue<>();
        server.callHandler = (_, onResponse) -> responders.add(onResponse);
        var response = KopraGrpc.newFutureStub(channel).execute(Request.getDefaultInstance());
        Consumer<Response> responder = takeNext(responders);

        server.rpcServer.drainGrpcConnections();

        waitUntil("GOAWAY arrives", () -> channel.getState(false) != ConnectivityState.READY);
        assertThatThrownBy(() -> stub.execute(Request.getDefaultInstance())).hasMessageContaining("UNAVAILABLE");
        server.reactor.submitEvent(Priority.LIVE, () -> responder.accept(Response.getDefaultInstance()));
        assertThat(response.get().hasError()).isFalse();
    }

    @Test
    void pausesAWatchWhoseClientDoesNotRead() throws Exception {
        server.callHandler = (call, onResponse) -> onResponse.accept(
                StubServer.createResponse(call).setResult(ONE_MIB).build());
        var stream = stub.watch(createWatch(0));

        waitUntil("the window is full", () -> server.calls.size() >= 16);
        Thread.sleep(100);

        // The client's HTTP/2 window holds 16 responses.
        assertThat(server.calls.size()).isLessThan(20);
        for (int index = 0; index < 40; index++) {
            assertThat(stream.read().hasError()).isFalse();
        }
    }

    @Test
    void refusesAWatchStreamForAnotherOperation() throws Exception {
        assertThat(stub.watch(Request.getDefaultInstance()).read().getError().getMessage())
                .contains("expected WATCH");
    }

    @Test
    void refusesALargeWatchOrHealthRequest() throws Exception {
        String longName = "n".repeat(AuxiliaryCalls.MAX_REQUEST_BYTES);
        var watch = stub.watch(createWatch(0).toBuilder().setGroupId(longName).build());
        var health = HealthGrpc.newBlockingV2Stub(channel);

        assertThat(watch.read().getError().getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        assertThatThrownBy(() -> health.check(
                        HealthCheckRequest.newBuilder().setService(longName).build()))
                .hasMessageContaining("RESOURCE_EXHAUSTED");
        assertThat(server.calls).isEmpty();
    }

    @Test
    void drainsRunningRequestsAndRefusesNewOnes() throws Exception {
        BlockingQueue<Runnable> responders = new LinkedBlockingQueue<>();
        server.callHandler = (call, onResponse) -> responders.add(
                () -> onResponse.accept(StubServer.createResponse(call).build()));
        var _ = stub.watch(createWatch(0));
        var _ = takeNext(responders);
        var runningResponse = KopraGrpc.newFutureStub(channel).execute(Request.getDefaultInstance());
        Runnable responder = takeNext(responders);

        assertThat(server.requests.drainRequests(Duration.ofMillis(20))).isFalse();
        assertThat(stub.execute(Request.getDefaultInstance()).getError().getCode())
                .isEqualTo(ErrorCode.UNAVAILABLE);
        server.reactor.submitEvent(Priority.LIVE, responder);

        assertThat(server.requests.drainRequests(Fixtures.TIMEOUT)).isTrue();
        assertThat(runningResponse.get().hasError()).isFalse();
    }

    @Test
    void servesHealthAndReflection() throws Exception {
        var health = HealthGrpc.newBlockingV2Stub(channel);
        assertThat(health.check(HealthCheckRequest.getDefaultInstance()).getStatus())
                .isEqualTo(ServingStatus.NOT_SERVING);
        server.rpcServer.setServing(true);
        assertThat(health.check(HealthCheckRequest.getDefaultInstance()).getStatus())
                .isEqualTo(ServingStatus.SERVING);

        var reflection = ServerReflectionGrpc.newBlockingV2Stub(channel).serverReflectionInfo();
        reflection.write(ServerReflectionRequest.newBuilder()
                .setFileContainingSymbol(KopraGrpc.SERVICE_NAME)
                .build());
        assertThat(reflection.read().getFileDescriptorResponse().getFileDescriptorProtoCount())
                .isPositive();
    }

    @Test
    void releasesTheBytesOfSentResponsesWhileHealthAndReflectionStreamsAreOpen() throws Exception {
        var health = HealthGrpc.newBlockingV2Stub(channel).watch(HealthCheckRequest.getDefaultInstance());
        assertThat(health.read().getStatus()).isEqualTo(ServingStatus.NOT_SERVING);
        server.rpcServer.setServing(true);
        assertThat(health.read().getStatus()).isEqualTo(ServingStatus.SERVING);
        var reflection = ServerReflectionGrpc.newBlockingV2Stub(channel).serverReflectionInfo();
        for (int index = 0; index < 3; index++) {
            reflection.write(ServerReflectionRequest.newBuilder()
                    .setFileContainingSymbol(KopraGrpc.SERVICE_NAME)
                    .build());
            assertThat(reflection.read().hasFileDescriptorResponse()).isTrue();
        }

        waitUntil("unsentBytes is 0", () -> server.kopraService.getUnsentBytes() == 0);
    }

    @Test
    void releasesOnlyThePinThatACancelledReadCreated() throws Exception {
        assertThat(listPinsReleasedAfterCancellation(ReadRequest.newBuilder().setPinId(PIN_ID)))
                .isEmpty();
        assertThat(listPinsReleasedAfterCancellation(ReadRequest.newBuilder().setCreatesPin(true)))
                .containsExactly(PIN_ID);
    }

    /** Cancels {@code read} before the protocol answers it with {@link #PIN_ID}. */
    private List<Long> listPinsReleasedAfterCancellation(ReadRequest.Builder read) throws Exception {
        BlockingQueue<Runnable> responders = new LinkedBlockingQueue<>();
        server.callHandler = (call, onResponse) -> responders.add(() -> onResponse.accept(
                StubServer.createResponse(call).setPinId(PIN_ID).build()));
        var response = KopraGrpc.newFutureStub(channel)
                .execute(Request.newBuilder().setRead(read).build());
        Runnable responder = takeNext(responders);
        response.cancel(true);
        return listReleasedPinsAfter(responder);
    }

    @Test
    void releasesThePinOfAReadThatIsCancelledWhileItsResponseIsUnsent() throws Exception {
        // The response exceeds the client's flow-control window.
        assertThat(listPinsReleasedAfterLateCancellation(ByteString.copyFrom(new byte[12 << 20])))
                .containsExactly(PIN_ID);
    }

    @Test
    @KnownBug(name = "late_cancellation_keeps_pin", failure = "the released pins")
    void releasesThePinOfAReadThatIsCancelledAfterItsResponseIsSent() throws Exception {
        assertThat(listPinsReleasedAfterLateCancellation(ByteString.EMPTY))
                .as("the released pins")
                .containsExactly(PIN_ID);
    }

    @Test
    void keepsThePinOfACompletedRead() throws Exception {
        respondWithPin(ByteString.EMPTY);

        assertThat(stub.execute(FIRST_READ).getPinId()).isEqualTo(PIN_ID);

        assertThat(listReleasedPinsAfter(() -> {})).isEmpty();
    }

    private void respondWithPin(ByteString value) {
        server.callHandler = (call, onResponse) -> onResponse.accept(StubServer.createResponse(call)
                .setPinId(PIN_ID)
                .addResults(QueryResult.newBuilder().setValue(value))
                .build());
    }

    /** Cancels a first read after the server has passed a response with {@code value} to gRPC. */
    private List<Long> listPinsReleasedAfterLateCancellation(ByteString value) throws Exception {
        respondWithPin(value);
        CountDownLatch headersReceived = new CountDownLatch(1);
        ClientCall<Request, Response> call = channel.newCall(
                KopraGrpc.getExecuteMethod(), CallOptions.DEFAULT.withMaxInboundMessageSize(Integer.MAX_VALUE));
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onHeaders(Metadata headers) {
                        headersReceived.countDown();
                    }
                },
                new Metadata());
        call.sendMessage(FIRST_READ);
        call.halfClose();
        headersReceived.await();
        call.cancel("The test cancels the read", null);
        return listReleasedPinsAfter(() -> {});
    }

    /** Runs {@code action} on the event loop, after the server has handled all that the client has sent. */
    private List<Long> listReleasedPinsAfter(Runnable action) throws Exception {
        // The server handles the frames of one connection in order, so this returns after a cancellation.
        stub.getShardMap(GetShardMapRequest.getDefaultInstance());
        CountDownLatch finished = new CountDownLatch(1);
        server.reactor.submitEvent(Priority.CLIENT, () -> {
            action.run();
            finished.countDown();
        });
        finished.await();
        return server.calls.stream()
                .map(call -> call.getRequest().getRead())
                .filter(ReadRequest::getReleasesPin)
                .map(ReadRequest::getPinId)
                .toList();
    }

    static RequestBatch createBatch(long firstId, int requestCount) {
        return RequestBatch.newBuilder()
                .addAllRequests(LongStream.range(firstId, firstId + requestCount)
                        .mapToObj(id -> Request.newBuilder().setRequestId(id).build())
                        .toList())
                .build();
    }

    /** Holds one request, with id 9 and a group id that is not UTF-8. */
    private static RequestBatch createMalformedBatch() {
        UnknownFieldSet.Field request = UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(ByteString.fromHex("08091201ff"))
                .build();
        return RequestBatch.newBuilder()
                .setUnknownFields(
                        UnknownFieldSet.newBuilder().addField(1, request).build())
                .build();
    }

    private static Request createCommit(Mutation mutation, int mutationCount) {
        return Request.newBuilder()
                .setCommit(CommitRequest.newBuilder()
                        .setWrites(Writes.newBuilder().addAllMutations(Collections.nCopies(mutationCount, mutation))))
                .build();
    }

    static Request createWatch(long afterPosition) {
        return Request.newBuilder()
                .setWatch(WatchRequest.newBuilder()
                        .setAfterPosition(afterPosition)
                        .setHistoryId(-afterPosition))
                .build();
    }

    /** Reads whole batches until they hold at least {@code minCount} responses. */
    private static List<Response> readResponses(BlockingClientCall<RequestBatch, ResponseBatch> stream, int minCount)
            throws InterruptedException, StatusException {
        List<Response> responses = new ArrayList<>();
        while (responses.size() < minCount) {
            responses.addAll(stream.read().getResponsesList());
        }
        return responses;
    }
}
