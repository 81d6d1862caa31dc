package io.kopra.bench.protocol;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Mutations;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Writes;
import io.kopra.mail.Actions;
import io.kopra.mail.proto.Mail;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs each kind of request many times on uniformly chosen groups whose home is site 0, and reports its mean cost. */
public final class ProtocolCosts {
    private static final int LEADER_SITE = 0;
    private static final int FOLLOWER_SITE = 1;
    private static final int WITNESS_SITE = 3;
    private static final int WRITES_PER_MILLISECOND = 10;
    private static final int READS_PER_MILLISECOND = 40;

    /** Long enough for the last entry to be retired. */
    private static final int DRAIN_MILLIS = 300;

    private static final int PAGE_ROWS = 20;
    private static final ByteString BODY = ByteString.copyFrom(new byte[1024]);
    private static final ByteString SMALL_VALUE = BODY.substring(0, 64);

    /**
     * The mean cost of one request. CPU time and the counts are sums over the five nodes.
     *
     * @param handOffs jobs for worker threads
     * @param messages between nodes
     */
    public record Cost(
            String operation,
            double cpuMicros,
            long leaderBytes,
            long followerBytes,
            double handOffs,
            double messages,
            double walRecords) {}

    private record Operation(String name, int site, Supplier<Request.Builder> requests) {}

    private final InProcessCluster cluster = new InProcessCluster();
    private final SplittableRandom random = new SplittableRandom(1);
    private final int groupCount;
    private int pendingCount;

    public ProtocolCosts(int groupCount) {
        this.groupCount = groupCount;
    }

    /** Sends {@code requestCount} requests of each kind to compile the code, and as many to measure it. */
    public List<Cost> measureCosts(int requestCount) {
        runRequests(
                new Operation("load", LEADER_SITE, () -> createPuts("page", PAGE_ROWS, SMALL_VALUE)),
                IntStream.range(0, groupCount));
        Query get =
                Query.newBuilder().setGet(Key.fromElements("page", 0).bytes()).build();
        Query scan = Query.newBuilder()
                .setScan(Scan.newBuilder().setRange(Key.fromElements("page").getPrefixRange()))
                .build();
        List<Operation> operations = List.of(
                new Operation("get", LEADER_SITE, () -> createRead(get)),
                new Operation("scan of " + PAGE_ROWS + " rows", LEADER_SITE, () -> createRead(scan)),
                new Operation("forwarded get", WITNESS_SITE, () -> createRead(get)),
                new Operation("put of 1 KiB", LEADER_SITE, () -> createPuts("body", 1, BODY)),
                new Operation("mail.deliver of 1 KiB", LEADER_SITE, this::createDelivery));
        operations.forEach(operation -> measureCost(operation, requestCount));
        return operations.stream()
                .map(operation -> measureCost(operation, requestCount))
                .toList();
    }

    private Cost measureCost(Operation operation, int requestCount) {
        List<MeteredNode.Meter> meters =
                cluster.getNodes().stream().map(node -> node.meter).toList();
        meters.forEach(MeteredNode.Meter::resetTotals);
        runRequests(operation, random.ints(requestCount, 0, groupCount));
        return new Cost(
                operation.name(),
                meters.stream().mapToDouble(meter -> meter.cpuNanos / 1e3).sum() / requestCount,
                meters.get(LEADER_SITE).allocatedBytes / requestCount,
                meters.get(FOLLOWER_SITE).allocatedBytes / requestCount,
                meters.stream().mapToLong(meter -> meter.handOffCount).sum() / (double) requestCount,
                meters.stream().mapToLong(meter -> meter.messageCount).sum() / (double) requestCount,
                meters.stream().mapToLong(meter -> meter.walRecordCount).sum() / (double) requestCount);
    }

    private void runRequests(Operation operation, IntStream groups) {
        int sentCount = 0;
        for (int group : groups.toArray()) {
            Request request = operation
                    .requests()
                    .get()
                    .setGroupId("user/" + group)
                    .setRequestId(++sentCount)
                    .build();
            pendingCount++;
            cluster.submitRequest(operation.site(), request, this::checkResponse);
            if (sentCount % (request.hasRead() ? READS_PER_MILLISECOND : WRITES_PER_MILLISECOND) == 0) {
                cluster.advanceTime(1);
            }
        }
        cluster.advanceTime(DRAIN_MILLIS);
        if (pendingCount != 0) {
            throw new IllegalStateException(
                    "%d requests of '%s' have no response".formatted(pendingCount, operation.name()));
        }
    }

    private void checkResponse(Response response) {
        pendingCount--;
        QueryResult result = response.getResultsCount() == 0 ? null : response.getResults(0);
        if (response.hasError() || (result != null && !result.hasValue() && result.getRowsCount() != PAGE_ROWS)) {
            throw new IllegalStateException("Unexpected response: " + response);
        }
    }

    private static Request.Builder createRead(Query query) {
        return Request.newBuilder().setRead(ReadRequest.newBuilder().addQueries(query));
    }

    private Request.Builder createPuts(String table, int rowCount, ByteString value) {
        Writes.Builder writes = Writes.newBuilder();
        for (int row = 0; row < rowCount; row++) {
            writes.addMutations(Mutations.createPut(Key.fromElements(table, row).bytes(), value));
        }
        return createCommit(CommitRequest.newBuilder().setWrites(writes));
    }

    private Request.Builder createDelivery() {
        return createCommit(CommitRequest.newBuilder()
                .setProcedureCall(ProcedureCall.newBuilder()
                        .setName(Actions.DELIVER_MESSAGE.getName())
                        .setArgument(Mail.newBuilder().setBody(BODY).build().toByteString())));
    }

    private Request.Builder createCommit(CommitRequest.Builder commit) {
        TransactionId id = TransactionId.generateId(cluster.getWallMillis(), random);
        return Request.newBuilder().setCommit(commit.setTransactionId(id.bytes()));
    }
}
