package io.kopra.server.rpc;

import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.GetShardMapRequest;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.KopraGrpc.KopraBlockingV2Stub;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ResponseBatch;
import io.kopra.junit.TestPorts;
import io.kopra.server.StubServer;
import io.kopra.server.reactor.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class StalledStreamEvictorTest {
    private static final int CLIENT_WINDOW_BYTES = 64 << 10;
    private static final ByteString ROW = ByteString.copyFrom(new byte[300 << 10]);
    private static final ByteString WATCH_PAYLOAD = ByteString.copyFrom(new byte[15 << 20]);

    /** Their responses exceed the total of 128 MiB. */
    private static final int WATCHER_COUNT = 9;

    private final List<KopraBlockingV2Stub> stubs = new ArrayList<>();
    private final List<BlockingClientCall<?, Response>> watches = new ArrayList<>();
    private StubServer server;
    private KopraBlockingV2Stub healthyStub;

    @BeforeEach
    void startServer() throws Exception {
        server = new StubServer(TestPorts.reserveAddress(), null);
        server.callHandler = (call, onResponse) -> {
            Response.Builder response = StubServer.createResponse(call);
            if (call.getRequest().hasWatch()) {
                // The client's stub prefetches the first message.
                boolean isFirst = call.getRequest().getWatch().getAfterPosition() == 0;
                response.setPosition(1)
                        .setHistoryId(-1)
                        .addResults(QueryResult.newBuilder().setValue(isFirst ? ByteString.EMPTY : WATCH_PAYLOAD));
            } else if (call.getRequest().hasCommit()) {
                response.setResult(ROW);
            } else {
                response.addResults(QueryResult.newBuilder().setValue(ROW));
            }
            onResponse.accept(response.build());
        };
        healthyStub = openConnection();
    }

    @AfterEach
    void stopServer() throws InterruptedException {
        server.close();
    }

    @Test
    void countsDroppedResponsesAndNamesTheTotalLimit() throws Exception {
        openStalledWatches(WATCHER_COUNT);

        Response read = readRow();
        Request.Builder commit = Request.newBuilder();
        commit.getCommitBuilder();

        assertThat(healthyStub.execute(commit.build()).getError().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(read.getError().getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(read.getError().getMessage()).contains("over all connections");
        assertThat(getErrorCount(ErrorCode.OVERLOADED)).isEqualTo(1);
        assertThat(getErrorCount(ErrorCode.OUTCOME_UNKNOWN)).isEqualTo(1);
    }

    @Test
    void resetsStalledStreamsOnlyAfterADropAndKeepsTheirConnections() throws Exception {
        openStalledWatches(WATCHER_COUNT);
        runChecks(2 * BlockedStreams.TIMEOUT_CHECK_COUNT);
        assertThat(server.kopraService.getUnsentBytes()).isGreaterThan((long) WATCHER_COUNT * WATCH_PAYLOAD.size());

        assertThat(readRow().hasError()).isTrue();
        runChecks(1);

        waitUntil("five streams are reset", () -> server.kopraService.getUnsentBytes() / WATCH_PAYLOAD.size() == 4);
        assertThat(readRow().hasError()).isFalse();
        assertThat(server.closedConnectionIds).isEmpty();
    }

    @Test
    void keepsAStreamThatIsReadSlowly() throws Exception {
        KopraBlockingV2Stub slowStub = openConnection();
        var slowStream = slowStub.executeBatches();
        // This connection is the largest, and so the first candidate. Each of its batches has 4 rows.
        int rowCount = 100;
        slowStream.write(KopraServiceTest.createBatch(1, rowCount));
        waitUntil("the rows are unsent", () -> server.kopraService.getUnsentBytes() > 20 << 20);
        openStalledWatches(WATCHER_COUNT - 2);

        List<Response> responses = new ArrayList<>();
        // The lock excludes the timer's checks, so the count of checks between reads is exact.
        synchronized (server.rpcServer.getEvictor()) {
            while (responses.size() < rowCount) {
                Response _ = readRow();
                runChecks(BlockedStreams.TIMEOUT_CHECK_COUNT / 4);
                ResponseBatch batch = slowStream.read();
                responses.addAll(batch.getResponsesList());
            }
        }

        assertThat(responses).noneMatch(Response::hasError);
        assertThatThrownBy(() -> {
                    for (BlockingClientCall<?, Response> watch : watches) {
                        watch.read();
                        watch.read();
                    }
                })
                .hasMessageContaining("RESOURCE_EXHAUSTED");
    }

    private KopraBlockingV2Stub openConnection() throws StatusException {
        stubs.add(KopraGrpc.newBlockingV2Stub(server.openChannel(null, CLIENT_WINDOW_BYTES)));
        // On an unconnected channel, a blocking stream starts only with its first read.
        stubs.getLast().getShardMap(GetShardMapRequest.getDefaultInstance());
        return stubs.getLast();
    }

    private void openStalledWatches(int watchCount) throws Exception {
        for (int index = 0; index < watchCount; index++) {
            long expectedBytes = readSettledUnsentBytes() + WATCH_PAYLOAD.size();
            watches.add(openConnection().watch(KopraServiceTest.createWatch(0)));
            waitUntil("the response is unsent", () -> server.kopraService.getUnsentBytes() >= expectedBytes);
        }
    }

    /** A large response counts twice while the socket's thread sends it, so this waits for that thread's pending tasks. */
    private long readSettledUnsentBytes() throws Exception {
        CountDownLatch iterationEnded = new CountDownLatch(1);
        server.reactor.submitEvent(Priority.CLIENT, () -> server.reactor.runAfterIteration(iterationEnded::countDown));
        iterationEnded.await();
        healthyStub.getShardMap(GetShardMapRequest.getDefaultInstance());
        return server.kopraService.getUnsentBytes();
    }

    /** The round trip on each connection after a check lets its client acknowledge the ping. */
    private void runChecks(int checkCount) throws StatusException {
        for (int index = 0; index < checkCount; index++) {
            server.rpcServer.getEvictor().checkConnections();
            for (KopraBlockingV2Stub stub : stubs) {
                stub.getShardMap(GetShardMapRequest.getDefaultInstance());
            }
        }
    }

    private Response readRow() throws StatusException {
        return healthyStub.execute(Request.getDefaultInstance());
    }

    private double getErrorCount(ErrorCode code) {
        return server.meterRegistry
                .counter("kopra.request.errors", "code", code.name())
                .count();
    }
}
