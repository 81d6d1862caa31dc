package io.kopra.bench.costs;

import io.grpc.Channel;
import io.kopra.api.KopraException;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.WatchRequest;
import io.kopra.api.proto.Writes;
import io.kopra.client.AsyncKopraClient;
import io.kopra.client.KopraClient;
import java.time.Duration;
import java.util.function.BiFunction;
import java.util.function.ToLongBiFunction;

/**
 * One way of sending a request and waiting for its result. A failure throws.
 *
 * @param writer returns the position of the commit
 * @param poller waits for the changes after a position
 */
record Caller(
        String name,
        BiFunction<String, ReadRequest, Response> reader,
        ToLongBiFunction<String, Writes> writer,
        BiFunction<String, Long, Response> poller) {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    static Caller createBlocking(KopraClient client) {
        return new Caller(
                "blocking",
                (groupId, read) -> client.executeRead(groupId, read, TIMEOUT),
                (groupId, writes) -> client.commitWrites(groupId, writes, TIMEOUT)
                        .requireCommitted()
                        .position(),
                (groupId, position) -> client.pollChanges(groupId, position, TIMEOUT));
    }

    static Caller createAsynchronous(AsyncKopraClient client) {
        return new Caller(
                "asynchronous",
                (groupId, read) -> client.executeRead(groupId, read, TIMEOUT).join(),
                (groupId, writes) -> client.commitWrites(groupId, writes, TIMEOUT)
                        .join()
                        .requireCommitted()
                        .position(),
                (groupId, position) ->
                        client.pollChanges(groupId, position, TIMEOUT).join());
    }

    static Caller createUnary(Channel channel) {
        return new Caller(
                "unary",
                (groupId, read) ->
                        executeUnary(channel, groupId, Request.newBuilder().setRead(read)),
                (groupId, writes) -> {
                    CommitRequest.Builder commit = CommitRequest.newBuilder()
                            .setTransactionId(TransactionId.generateId(System.currentTimeMillis())
                                    .bytes())
                            .setWrites(writes);
                    return executeUnary(channel, groupId, Request.newBuilder().setCommit(commit))
                            .getPosition();
                },
                (groupId, position) -> executeUnary(
                        channel,
                        groupId,
                        Request.newBuilder().setWatch(WatchRequest.newBuilder().setAfterPosition(position))));
    }

    long commitWrites(String groupId, Writes writes) {
        return writer.applyAsLong(groupId, writes);
    }

    /** Waits for the changes after {@code afterPosition}, and returns the last position. Throws if none arrives. */
    long awaitChange(String groupId, long afterPosition) {
        Response response = poller.apply(groupId, afterPosition);
        if (response.getChangesCount() == 0) {
            throw new IllegalStateException(
                    "Group %s has no change after position %d".formatted(groupId, afterPosition));
        }
        return response.getPosition();
    }

    private static Response executeUnary(Channel channel, String groupId, Request.Builder request) {
        Response response = KopraGrpc.newBlockingStub(channel)
                .withDeadlineAfter(TIMEOUT)
                .execute(request.setGroupId(groupId)
                        .setSentNanos(System.nanoTime())
                        .setTimeoutMillis((int) TIMEOUT.toMillis())
                        .build());
        if (response.hasError()) {
            throw new KopraException(response.getError());
        }
        return response;
    }
}
