package io.kopra.client;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import java.util.HashMap;
import java.util.Map;

/** One group with gets and puts. Like a real leader, it looks up the ids of flagged commits only. */
final class FakeGroup {
    private final Map<ByteString, ByteString> rows = new HashMap<>();
    private final Map<ByteString, Response> responsesById = new HashMap<>();
    private long position;

    synchronized long getPosition() {
        return position;
    }

    synchronized void advancePosition() {
        position++;
    }

    synchronized Response executeRequest(Request request) {
        if (request.hasCommit()) {
            return executeCommit(request.getCommit());
        }
        if (request.getRead().getConsistency() == Consistency.EXACT
                && (request.getRead().getPosition() != position
                        || request.getRead().getHistoryId() != -position)) {
            return createStaleResponse(0);
        }
        Response.Builder response = Response.newBuilder().setPosition(position).setHistoryId(-position);
        for (Query query : request.getRead().getQueriesList()) {
            QueryResult.Builder result = response.addResultsBuilder();
            if (rows.containsKey(query.getGet())) {
                result.setValue(rows.get(query.getGet()));
            }
        }
        return response.setPinId(request.getRead().getCreatesPin() ? 42 : 0).build();
    }

    private Response executeCommit(CommitRequest commit) {
        if (commit.getIsResend() && responsesById.containsKey(commit.getTransactionId())) {
            return responsesById.get(commit.getTransactionId());
        }
        if (commit.hasBasePosition() && (commit.getBasePosition() != position || commit.getHistoryId() != -position)) {
            return createStaleResponse(commit.getRequestsTurn() ? 100 + position : 0);
        }
        commit.getWrites()
                .getMutationsList()
                .forEach(put -> rows.put(put.getPut().getKey(), put.getPut().getValue()));
        Response response = Response.newBuilder()
                .setPosition(++position)
                .setHistoryId(-position)
                .build();
        responsesById.put(commit.getTransactionId(), response);
        return response;
    }

    private Response createStaleResponse(long turnId) {
        Response.Builder response = Response.newBuilder().setPosition(position).setHistoryId(-position);
        response.getErrorBuilder().setCode(ErrorCode.STALE_POSITION).setTurnId(turnId);
        return response.build();
    }
}
