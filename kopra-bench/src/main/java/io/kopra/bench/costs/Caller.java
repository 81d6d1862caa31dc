package io.kopra.bench.costs;

import io.grpc.Channel;
import io.kopra.api.KopraException;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Writes;
import io.kopra.client.AsyncKopraClient;
import io.kopra.client.KopraClient;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/** One way of sending a request and waiting for its result. A failure throws. */
record Caller(String name, BiFunction<String, ReadRequest, Response> reader, BiConsumer<String, Writes> writer) {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    static Caller createBlocking(KopraClient client) {
        return new Caller(
                "blocking",
                (groupId, read) -> client.executeRead(groupId, read, TIMEOUT),
                (groupId, writes) ->
                        client.commitWrites(groupId, writes, TIMEOUT).requireCommitted());
    }

    static Caller createAsynchronous(AsyncKopraClient client) {
        return new Caller(
                "asynchronous",
                (groupId, read) -> client.executeRead(groupId, read, TIMEOUT).join(),
                (groupId, writes) ->
                        client.commitWrites(groupId, writes, TIMEOUT).join().requireCommitted());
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
                    executeUnary(channel, groupId, Request.newBuilder().setCommit(commit));
                });
    }

    private static Response executeUnary(Channel channel, String groupId, Request.Builder request) {
        Response response = KopraGrpc.newBlockingStub(channel)
                .withDeadlineAfter(TIMEOUT)
                .execute(request.setGroupId(groupId)
                        .setTimeoutMillis((int) TIMEOUT.toMillis())
                        .build());
        if (response.hasError()) {
            throw new KopraException(response.getError());
        }
        return response;
    }
}
