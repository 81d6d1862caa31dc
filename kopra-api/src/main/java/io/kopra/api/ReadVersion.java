package io.kopra.api;

import io.kopra.api.proto.Response;

/** Identifies the state that a read sees. {@link ReadTransaction} describes the three values. */
public record ReadVersion(long position, long historyId, long resetToken) {
    public static ReadVersion fromResponse(Response response) {
        return new ReadVersion(response.getPosition(), response.getHistoryId(), response.getResetToken());
    }

    public Response.Builder createResponse() {
        return Response.newBuilder()
                .setPosition(position)
                .setHistoryId(historyId)
                .setResetToken(resetToken);
    }

    /** Returns whether a request with these values names this state. Position 0 matches with any id. */
    public boolean matchesPosition(long requestedPosition, long requestedHistoryId) {
        return requestedPosition == position && (position == 0 || requestedHistoryId == historyId);
    }
}
