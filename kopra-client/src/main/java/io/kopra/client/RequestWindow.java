package io.kopra.client;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Limits the outstanding requests of one kind at a node that has reported overload, so that the node spends its time on
 * answers instead of refusals. Requests beyond the limit wait here, and are refused if the overload persists
 * (journal/overload.md). Without recent refusals there is no limit. Used only on the event loop.
 */
final class RequestWindow {
    static final int MIN_LIMIT = 16;
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A queue of this size is never shortened, so a caller with no more concurrent calls gets its whole timeout. */
    private static final int MIN_QUEUE_CAPACITY = 256;

    /** A refusal lowers the limit by one, so at equilibrium the node refuses one request for every eight answers. */
    private static final double INCREASE_PER_ANSWER = 0.125;

    /** One burst of refusals, as after a pause or a failover, leaves this fraction of the outstanding requests. */
    private static final double MIN_FRACTION_PER_TICK = 0.75;

    /** After this time without a refusal, each answer raises the limit by one, which doubles it per round trip. */
    private static final long RECOVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final Response HELD_RESPONSE =
            RetryState.createErrorResponse(ErrorCode.OVERLOADED, "The node cannot keep up with this client's requests");

    private final Consumer<Operation> onResume;
    private final Consumer<Operation> onFinish;
    private final Deque<Operation> waitingOperations = new ArrayDeque<>();
    private double limit = Double.POSITIVE_INFINITY;
    private int outstandingCount;
    private long lastRefusalNanos;

    /** When the queue was last empty. */
    private long queueStartNanos;

    /** A refused request keeps its slot until the next tick, which bounds the rate of immediate refusals. */
    private int tickRefusalCount;

    private double tickMinLimit;
    private int tickArrivalCount;
    private int tickResumeCount;

    /** A waiting operation goes to {@code onResume} when a slot is free, or to {@code onFinish} when it is refused. */
    RequestWindow(Consumer<Operation> onResume, Consumer<Operation> onFinish) {
        this.onResume = onResume;
        this.onFinish = onFinish;
    }

    /** While this is true, the owner calls {@link #runTick} every {@link #TICK_NANOS}. */
    boolean isLimited() {
        return limit != Double.POSITIVE_INFINITY;
    }

    /** Returns whether {@code operation} may be sent now. Otherwise it waits here; a retry waits at the front. */
    boolean tryAcquireSlot(Operation operation) {
        if (hasFreeSlot()) {
            outstandingCount++;
            return true;
        }
        operation.retryState.handleResponse(HELD_RESPONSE);
        if (operation.hasWaitedForSlot) {
            waitingOperations.addFirst(operation);
        } else {
            operation.hasWaitedForSlot = true;
            tickArrivalCount++;
            waitingOperations.addLast(operation);
        }
        return false;
    }

    /** Frees the slot of a copy that ended with {@code step}; {@code isRefusal} if it shows this window's overload. */
    void releaseSlot(RetryState.Step step, boolean isRefusal, long nowNanos) {
        if (isRefusal) {
            lowerLimit(nowNanos);
        } else if (step == RetryState.Step.FINISH && isLimited()) {
            limit += nowNanos - lastRefusalNanos > RECOVERY_NANOS ? 1 : INCREASE_PER_ANSWER;
        }
        outstandingCount--;
        resumeOperations();
    }

    void runTick(long nowNanos) {
        // After a burst the queue drains, and its requests may use their whole timeout.
        boolean isPersistent = 2 * tickArrivalCount > tickResumeCount;
        tickArrivalCount = 0;
        tickResumeCount = 0;
        for (int remainingCount = waitingOperations.size(); remainingCount > 0; remainingCount--) {
            Operation operation = waitingOperations.removeFirst();
            if (operation.deadline.isExpired(nowNanos)
                    || (isPersistent
                            && waitingOperations.size() >= MIN_QUEUE_CAPACITY
                            && operation.deadline.isOverloadWaitExpired(nowNanos, queueStartNanos)
                            && !operation.retryState.hasUndecidedCopy())) {
                onFinish.accept(operation);
            } else {
                waitingOperations.addLast(operation);
            }
        }
        // Resuming comes last. Otherwise the oldest retries would take the free slots in every tick, and never end.
        tickRefusalCount = 0;
        resumeOperations();
        if (waitingOperations.isEmpty()) {
            queueStartNanos = nowNanos;
            if (nowNanos - lastRefusalNanos > RECOVERY_NANOS) {
                removeLimit();
            }
        }
    }

    /** Resumes every waiting operation. */
    void removeLimit() {
        limit = Double.POSITIVE_INFINITY;
        resumeOperations();
    }

    private void lowerLimit(long nowNanos) {
        if (!isLimited()) {
            queueStartNanos = nowNanos;
        }
        if (tickRefusalCount++ == 0) {
            tickMinLimit = Math.max(MIN_LIMIT, MIN_FRACTION_PER_TICK * Math.min(limit, outstandingCount));
        }
        limit = Math.max(tickMinLimit, Math.min(limit, 2.0 * outstandingCount) - 1);
        lastRefusalNanos = nowNanos;
    }

    private boolean hasFreeSlot() {
        return outstandingCount + tickRefusalCount + 1 <= limit;
    }

    private void resumeOperations() {
        while (!waitingOperations.isEmpty() && hasFreeSlot()) {
            tickResumeCount++;
            onResume.accept(waitingOperations.removeFirst());
        }
    }
}
