package io.kopra.core.queue;

import io.kopra.api.RowReader;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import java.util.function.Consumer;
import java.util.function.Function;

/** What the {@link OutboxDispatcher} needs from its node. Callbacks run on the event loop, inside the call or later. */
public interface OutboxHost {
    long getNowNanos();

    long getWallMillis();

    /** Returns a time that the wall clocks of a majority of the sites have shown, or 0 if none is known. */
    long getMajorityMillis();

    void scheduleAfter(long delayNanos, Runnable action);

    /** Returns whether the group's shard has ever been recovered from a lost majority. */
    boolean isRecovered(String groupId);

    /** Routes {@code call} to the leader of its group, and responds exactly once. */
    void submitCall(Call call, Consumer<Response> onResponse);

    /**
     * Runs {@code query} on a worker, against all row spaces of the group at its commit position. If this node does not
     * lead the group, runs {@code onLeadershipLoss} instead.
     */
    <T> void queryRows(String groupId, Function<RowReader, T> query, Consumer<T> onResult, Runnable onLeadershipLoss);
}
