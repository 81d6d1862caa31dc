package io.kopra.core.watch;

import io.kopra.api.HistoryIds;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.OverloadScope;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.WatchRequest;
import io.kopra.core.model.HistoryChain;
import java.util.Comparator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One watch request, and the response that it collects. It has no response object while it is idle. */
final class Watch {
    /** A response ends after the change that brings it to this size. */
    static final int MAX_RESPONSE_BYTES = Limits.MAX_PAGE_BYTES;

    static final Comparator<Watch> DEADLINE_ORDER =
            Comparator.<Watch>comparingLong(watch -> watch.deadlineNanos).thenComparingLong(watch -> watch.id);

    final long certificateId;

    private final long id;
    private final String groupId;
    private final KeyRange range;
    private final boolean isPositionsOnly;
    private final long deadlineNanos;
    private final Consumer<Response> onResponse;

    /** The caller has, or the response holds, every change through this position. */
    private long position;

    /** The history id of {@link #position}. */
    private long historyId;

    private Response.@Nullable Builder response;
    private int responseBytes;

    /** The neighbors in the registry's list of the group's watches. */
    @Nullable
    Watch previous;

    @Nullable
    Watch next;

    Watch(
            long id,
            String groupId,
            long certificateId,
            WatchRequest request,
            long deadlineNanos,
            Consumer<Response> onResponse) {
        this.certificateId = certificateId;
        this.id = id;
        this.groupId = groupId;
        this.range = request.getRange();
        this.isPositionsOnly = request.getIsPositionsOnly();
        this.position = request.getAfterPosition();
        this.historyId = position == 0 ? HistoryIds.NONE : request.getHistoryId();
        this.deadlineNanos = deadlineNanos;
        this.onResponse = onResponse;
    }

    String getGroupId() {
        return groupId;
    }

    long getPosition() {
        return position;
    }

    long getHistoryId() {
        return historyId;
    }

    long getDeadlineNanos() {
        return deadlineNanos;
    }

    boolean isPositionsOnly() {
        return isPositionsOnly;
    }

    boolean hasResponse() {
        return response != null;
    }

    /** Adds {@code entry}, which is above the watch's position, if it is the next one and the response has capacity. */
    void addEntry(CommittedEntry entry, RangeSelector selector) {
        long entryPosition = entry.change().getPosition();
        if (entry.previousHistoryId() != historyId || (position != 0 && entryPosition != position + 1)) {
            if (entryPosition == position + 1 && entry.previousHistoryId() != HistoryChain.UNKNOWN_ID) {
                reportOtherHistory(entry.previousHistoryId());
            } else {
                reportGap();
            }
        } else if (entry.isRestore()) {
            reportError(ErrorCode.POSITION_TOO_OLD, "The group was restored at position " + entryPosition);
        } else if (response == null || (!response.hasError() && responseBytes < MAX_RESPONSE_BYTES)) {
            Change change = selector.trySelectRange(entry.change(), range);
            if (change == null) {
                // The caller's next request reads the entry from the history.
                reportError(ErrorCode.OVERLOADED, "The node is selecting large changes for other watches");
            } else {
                addChange(change, entry.hasValues());
            }
        }
    }

    private void addChange(Change change, boolean hasValues) {
        if (change.getMutationsCount() > 0 && !hasValues) {
            reportGap();
            return;
        }
        response = response == null ? Response.newBuilder() : response;
        position = change.getPosition();
        historyId = change.getHistoryId();
        if (change.getMutationsCount() > 0) {
            response.addChanges(change);
            responseBytes += change.getSerializedSize();
        }
    }

    /** Reports that the group has reached {@code latestPosition}, without the entries. Only a watch of positions survives that. */
    void skipEntries(long latestPosition, long latestHistoryId) {
        if (!isPositionsOnly) {
            reportGap();
        } else if (response == null || !response.hasError()) {
            position = latestPosition;
            historyId = latestHistoryId;
            response = Response.newBuilder()
                    .addChanges(Change.newBuilder().setPosition(position).setHistoryId(historyId));
        }
    }

    /** Refuses the watch because the group has {@code actualHistoryId} at the watch's position. */
    void reportOtherHistory(long actualHistoryId) {
        reportError(
                ErrorCode.POSITION_TOO_OLD,
                "after_position %s is of a lost history: the group has history_id %s there"
                        .formatted(
                                HistoryIds.formatPosition(position, historyId), HistoryIds.formatId(actualHistoryId)));
    }

    private void reportGap() {
        reportError(ErrorCode.POSITION_TOO_OLD, "This node does not retain the changes after position " + position);
    }

    /** Changes that were collected before the error are returned instead; the caller's next request meets it again. */
    void reportError(ErrorCode code, String message) {
        if (response == null) {
            response = Response.newBuilder().setError(KopraException.createError(code, message));
        }
    }

    void reportWatchLimit(int maxWatchCount) {
        response = Response.newBuilder()
                .setError(KopraException.createError(
                                ErrorCode.OVERLOADED, "The node has reached its limit of " + maxWatchCount + " watches")
                        .toBuilder()
                        .setOverloadScope(OverloadScope.OVERLOAD_SCOPE_WATCH_LIMIT));
    }

    void sendResponse() {
        onResponse.accept((response == null ? Response.newBuilder() : response)
                .setPosition(position)
                .setHistoryId(historyId)
                .build());
    }
}
