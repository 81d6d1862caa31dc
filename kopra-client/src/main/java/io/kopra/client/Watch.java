package io.kopra.client;

import io.kopra.api.KopraException;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.WatchRequest;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** A subscription to a group's committed changes: a loop of long polls, each at the nearest site that can serve it. */
public final class Watch implements AutoCloseable {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);

    /** While disconnected, polls are short, so that a recovery is reported even if the group is idle. */
    private static final Duration RECOVERY_POLL_TIMEOUT = Duration.ofSeconds(2);

    /**
     * A response that is still arriving after its poll's timeout is not discarded, since the next poll would fetch it
     * again. A connection on which nothing arrives is closed within seconds.
     */
    static final Duration MAX_TRANSFER_TIME = Duration.ofHours(1);

    private static final Set<ErrorCode> PERMANENT_CODES = Set.of(
            ErrorCode.POSITION_TOO_OLD,
            ErrorCode.INVALID_REQUEST,
            ErrorCode.LIMIT_EXCEEDED,
            ErrorCode.PERMISSION_DENIED);

    private final Dispatcher dispatcher;
    private final String groupId;

    private final WatchListener listener;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();

    /** Has the position and history id through which all changes were delivered. */
    private volatile WatchRequest request;

    private int failureCount;

    Watch(Dispatcher dispatcher, String groupId, WatchRequest request, WatchListener listener) {
        this.dispatcher = dispatcher;
        this.groupId = groupId;
        this.request = request;

        this.listener = listener;
    }

    /** Returns the position through which all changes were delivered.  */
    public long getPosition() {
        return request.getAfterPosition();
    }

    /** Returns the history id of {@link #getPosition}. While the watch runs, only {@link #getResumeRequest} gives a matching pair. */
    public long getHistoryId() {
        return request.getHistoryId();
    }

    /** Returns the request with which a new watch continues after the delivered changes. */
    public WatchRequest getResumeRequest() {
        return request;
    }

    /**
     * Completes when the watch or its client is closed. Fails with the exception of the listener, or with {@link
     * KopraException} if the watch cannot continue, as on {@code POSITION_TOO_OLD}.
     */
    public CompletableFuture<Void> getCompletion() {
        return completion;
    }

    @Override
    public void close() {
        completion.complete(null);
    }

    static Request createPollRequest(String groupId, WatchRequest request) {
        return Request.newBuilder().setGroupId(groupId).setWatch(request).build();
    }

    void pollChanges() {
        if (completion.isDone()) {
            return;
        }
        Deadline deadline = Deadline.startTimeout(failureCount == 0 ? POLL_TIMEOUT : RECOVERY_POLL_TIMEOUT);
        Operation poll = new Operation(createPollRequest(groupId, request), deadline);
        poll.responseGraceMillis = MAX_TRANSFER_TIME.toMillis();
        dispatcher
                .submitOperation(poll)
                .thenAccept(retryState -> handleResponse(retryState.getResponse()))
                .exceptionally(failure -> {
                    completion.completeExceptionally(failure);
                    return null;
                });
    }

    private void handleResponse(Response response) {
        if (dispatcher.isClosed() || completion.isDone()) {
            close();
        } else if (!response.hasError()) {
            deliverChanges(response);
        } else if (PERMANENT_CODES.contains(response.getError().getCode())) {
            completion.completeExceptionally(new KopraException(response.getError()));
        } else {
            if (failureCount == 0) {
                listener.onDisconnected(response.getError());
            }
            long delayNanos = Backoff.computeDelayNanos(failureCount++, ThreadLocalRandom.current());
            // Not a timer of the event loop, which drops its timers when the client closes.
            CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
                    .execute(this::pollChanges);
        }
    }

    private void deliverChanges(Response response) {
        if (failureCount > 0) {
            failureCount = 0;
            listener.onReconnected();
        }
        for (Change change : response.getChangesList()) {
            if (completion.isDone()) {
                return;
            }
            listener.onChange(change);
            advancePosition(change.getPosition(), change.getHistoryId());
        }
        advancePosition(response.getPosition(), response.getHistoryId());
        pollChanges();
    }

    private void advancePosition(long position, long historyId) {
        if (position > request.getAfterPosition()) {
            WatchRequest next = request.toBuilder()
                    .setAfterPosition(position)
                    .setHistoryId(historyId)
                    .build();
            request = next;
        }
    }
}
