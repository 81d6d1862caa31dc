package io.kopra.client;

import io.kopra.api.HistoryIds;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ReadRequest;

/** Which committed state a read may see. */
public record ReadMode(Consistency consistency, long position, long historyId) {
    /** The latest committed state. */
    public static final ReadMode CURRENT = new ReadMode(Consistency.CURRENT, 0, HistoryIds.NONE);

    /**
     * A committed state from the nearest replica, which needs no majority. It may lag, but never behind a position that
     * this client has seen, if the group is among the 100,000 that it used last.
     */
    public static final ReadMode SNAPSHOT = new ReadMode(Consistency.SNAPSHOT, 0, HistoryIds.NONE);

    /** A committed state at {@code position} or later. If the group is below that position, as after a loss of data, its latest state. */
    public static ReadMode requireAtLeast(long position) {
        return new ReadMode(Consistency.AT_LEAST, position, HistoryIds.NONE);
    }

    /** The state at {@code position} and {@code historyId}. The read fails with {@code STALE_POSITION} if the group is at another. */
    public static ReadMode requireExactly(long position, long historyId) {
        return new ReadMode(Consistency.EXACT, position, historyId);
    }

    ReadRequest.Builder createRequestBuilder() {
        return ReadRequest.newBuilder()
                .setConsistency(consistency)
                .setPosition(position)
                .setHistoryId(historyId);
    }
}
