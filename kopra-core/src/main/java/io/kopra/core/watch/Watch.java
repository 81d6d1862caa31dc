package io.kopra.core.watch;

import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.WatchRequest;
import java.util.Comparator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One watch request, and the response that it collects. It has no response object while it is idle. */
final class Watch {
    /** A response ends after the change that brings it to this size. */
    static final int MAX_RESPONSE_BYTES = Limits.MAX_PAGE_BYTES;

    static final Comparator<Watch> DEADLINE_ORDER =
            Comparator.<Watch>comparingLong(watch -> watch.deadlineNanos).thenComparingLong(watch -> watch.id);

    private final long id;
    private final String groupId;
    private final KeyRange range;
    private final boolean isPositionsOnly;
    private final long deadlineNanos;
    private final Consumer<Response> onResponse;

    /** The caller has, or the response holds, every change through this position. */
    private long position;

    /** One above {@link #position}, unless that is 0. */
    private long nextPosition;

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
            WatchRequest request,
            long firstPosition,
            long deadlineNanos,
            Consumer<Response> onResponse) {
        this.id = id;
        this.groupId = groupId;
        this.range = request.getRange();
        this.isPositionsOnly = request.getIsPositionsOnly();
        this.position = request.getAfterPosition();
        this.nextPosition = position == 0 ? firstPosition : position + 1;
        this.deadlineNanos = deadlineNanos;
        this.onResponse = onResponse;
    }

    String getGroupId() {
        return groupId;
    }

    long getPosition() {
        return position;
    }

    long getNextPosition() {
        return nextPosition;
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
        if (entry.change().getPosition() != nextPosition) {
            reportGap();
        } else if (entry.isRestore()) {
            reportError(ErrorCode.POSITION_TOO_OLD, "The group was restored at position " + nextPosition);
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
        position = nextPosition++;
        if (change.getMutationsCount() > 0) {
            response.addChanges(change);
            responseBytes += change.getSerializedSize();
        }
    }

    /** Reports that the group has reached {@code latestPosition}, without the entries. Only a watch of positions survives that. */
    void skipEntries(long latestPosition) {
        if (!isPositionsOnly) {
            reportGap();
        } else if (response == null || !response.hasError()) {
            position = latestPosition;
            response = Response.newBuilder().addChanges(Change.newBuilder().setPosition(position));
        }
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

    void sendResponse() {
        onResponse.accept((response == null ? Response.newBuilder() : response)
                .setPosition(position)
                .build());
    }
}
