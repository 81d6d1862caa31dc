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
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;
import java.time.Duration;
import java.util.function.BiFunction;

/**
 * One way of sending a request and waiting for its result. A failure throws.
 *
 * @param writer returns a watch of the changes after the commit
 * @param poller waits for the changes after a position
 */
record Caller(
        String name,
        BiFunction<String, ReadRequest, Response> reader,
        BiFunction<String, Writes, WatchRequest> writer,
        BiFunction<String, WatchRequest, Response> poller) {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    static Caller createBlocking(KopraClient client) {
        return new Caller(
                "blocking",
                (groupId, read) -> client.executeRead(groupId, read, TIMEOUT),
                (groupId, writes) -> createWatch(client.commitWrites(groupId, writes, TIMEOUT)),
                (groupId, watch) -> client.pollChanges(groupId, watch, TIMEOUT));
    }

    static Caller createAsynchronous(AsyncKopraClient client) {
        return new Caller(
                "asynchronous",
                (groupId, read) -> client.executeRead(groupId, read, TIMEOUT).join(),
                (groupId, writes) -> createWatch(
                        client.commitWrites(groupId, writes, TIMEOUT).join()),
                (groupId, watch) -> client.pollChanges(groupId, watch, TIMEOUT).join());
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
                    Response response =
                            executeUnary(channel, groupId, Request.newBuilder().setCommit(commit));
                    return createWatch(response.getPosition(), response.getHistoryId());
                },
                (groupId, watch) ->
                        executeUnary(channel, groupId, Request.newBuilder().setWatch(watch)));
    }

    WatchRequest commitWrites(String groupId, Writes writes) {
        return writer.apply(groupId, writes);
    }

    /** Waits for the changes that {@code watch} requests, and returns the next watch. Throws if none arrives. */
    WatchRequest awaitChange(String groupId, WatchRequest watch) {
        Response response = poller.apply(groupId, watch);
        if (response.getChangesCount() == 0) {
            throw new IllegalStateException(
                    "Group %s has no change after position %d".formatted(groupId, watch.getAfterPosition()));
        }
        return createWatch(response.getPosition(), response.getHistoryId());
    }

    private static WatchRequest createWatch(CommitOutcome outcome) {
        CommitOutcome.Committed commit = outcome.requireCommitted();
        return createWatch(commit.position(), commit.historyId());
    }

    private static WatchRequest createWatch(long afterPosition, long historyId) {
        return WatchRequest.newBuilder()
                .setAfterPosition(afterPosition)
                .setHistoryId(historyId)
                .build();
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
