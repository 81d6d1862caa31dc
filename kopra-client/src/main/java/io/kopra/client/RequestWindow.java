package io.kopra.client;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Limits the outstanding requests of one kind at a node that has reported overload, so that the node spends its time on
 * answers instead of refusals. Requests beyond the limit wait here, unless the {@link Backlog} refuses them
 * (journal/admission.md). Without recent refusals there is no limit. Used only on the event loop.
 */
final class RequestWindow {
    static final int MIN_LIMIT = 16;
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /**
     * A refusal lowers the limit by one, so at equilibrium the node refuses this fraction of the demand. Windows that see the same
     * share of refusals then serve the same share of their demand, so that cheap reads do not displace commits.
     */
    private static final double INCREASE_PER_ARRIVAL = 1.0 / 32;

    private static final double MAX_DEMAND_RATIO = 5;

    /**
     * A tick's refusals leave this fraction of the limit. Those that follow within the node's queue delay, which is five ticks, are for
     * requests that were sent before the limit fell.
     */
    private static final double MIN_FRACTION_PER_TICK = 0.93;

    /** The same fraction if the node has answered nothing for {@link #MAX_ANSWER_GAP_NANOS}. */
    private static final double MIN_UNANSWERED_FRACTION_PER_TICK = 0.75;

    private static final int MAX_TICKS_PER_DECREASE = 8;
    private static final long MAX_ANSWER_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Precedes the doubling if the node kept answering. The limit is then near its capacity, and twice that would be refused. */
    private static final double EARLY_RECOVERY_INCREASE = 0.25;

    /** After this time without a refusal, each answer raises the limit by one, which doubles it per round trip. */
    private static final long RECOVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final Response HELD_RESPONSE =
            RetryState.createErrorResponse(ErrorCode.OVERLOADED, "The node cannot keep up with this client's requests");

    private final double minIncrease;
    private final Consumer<Operation> onResume;
    private final Consumer<Operation> onFinish;
    private final Deque<Operation> waitingOperations = new ArrayDeque<>();
    private final RateMeter answerRate = new RateMeter();
    private double limit = Double.POSITIVE_INFINITY;
    private int outstandingCount;

    /** The maximum in this tick. The refusals of a batch may follow its answers, when few requests are outstanding. */
    private int maxOutstandingCount;

    private long lastRefusalNanos;
    private long lastAnswerNanos;
    private boolean wasNodeStalled;
    /** Replaced whenever the window becomes limited. */
    private Backlog backlog = new Backlog(0, 0);

    /** A refused request keeps its slot until the next tick, which bounds the rate of immediate refusals. */
    private int tickRefusalCount;

    private double tickStartLimit;
    private double tickMinLimit;
    private long tickNanos;

    /** A waiting operation goes to {@code onResume} when a slot is free, or to {@code onFinish} when it is refused. Each answer raises the limit by at least {@code minIncrease}. */
    RequestWindow(double minIncrease, Consumer<Operation> onResume, Consumer<Operation> onFinish) {
        this.minIncrease = minIncrease;
        this.onResume = onResume;
        this.onFinish = onFinish;
    }

    /** While this is true, the owner calls {@link #runTick} every {@link #TICK_NANOS}. */
    boolean isLimited() {
        return limit != Double.POSITIVE_INFINITY;
    }

    /** Returns whether {@code operation} may be sent now. Otherwise it is refused or waits here, a retry at the front. */
    boolean tryAcquireSlot(Operation operation) {
        if (hasFreeSlot()) {
            outstandingCount++;
            maxOutstandingCount = Math.max(maxOutstandingCount, outstandingCount);
            return true;
        }
        operation.retryState.handleResponse(HELD_RESPONSE);
        if (operation.hasWaitedForSlot) {
            waitingOperations.addFirst(operation);
            return false;
        }
        operation.hasWaitedForSlot = true;
        backlog.countArrival();
        if (operation.retryState.hasUndecidedCopy()
                || backlog.tryAdmitRequest(operation.deadline, waitingOperations.size(), tickNanos)) {
            waitingOperations.addLast(operation);
        } else {
            onFinish.accept(operation);
        }
        return false;
    }

    /** Frees the slot of a copy that ended with {@code step}; {@code isRefusal} if it shows this window's overload. */
    void releaseSlot(RetryState.Step step, boolean isRefusal, long nowNanos) {
        if (isRefusal) {
            lowerLimit(nowNanos);
        } else if (step == RetryState.Step.FINISH) {
            lastAnswerNanos = nowNanos;
            answerRate.countEvent(nowNanos);
            if (isLimited()) {
                backlog.countAnswer();
                limit += Math.max(minIncrease, computeIncrease(nowNanos));
            }
        }
        outstandingCount--;
        resumeOperations();
    }

    private double computeIncrease(long nowNanos) {
        if (nowNanos - lastRefusalNanos > RECOVERY_NANOS) {
            return wasNodeStalled || nowNanos - lastRefusalNanos > 4 * RECOVERY_NANOS ? 1 : EARLY_RECOVERY_INCREASE;
        }
        return INCREASE_PER_ARRIVAL * Math.max(1, Math.min(backlog.computeDemandRatio(), MAX_DEMAND_RATIO));
    }

    void runTick(long nowNanos) {
        tickNanos = nowNanos;
        tickStartLimit = limit;
        maxOutstandingCount = outstandingCount;
        for (int remainingCount = waitingOperations.size(); remainingCount > 0; remainingCount--) {
            Operation operation = waitingOperations.removeFirst();
            if (operation.deadline.isExpired(nowNanos)
                    || (backlog.isStale(operation.deadline, waitingOperations.size(), nowNanos)
                            && !operation.retryState.hasUndecidedCopy())) {
                onFinish.accept(operation);
            } else {
                waitingOperations.addLast(operation);
            }
        }
        // Resuming comes last. Otherwise the oldest retries would take the free slots in every tick, and never end.
        tickRefusalCount = 0;
        resumeOperations();
        Operation first = waitingOperations.peekFirst();
        backlog.recordSize(
                waitingOperations.size(),
                outstandingCount,
                first == null ? null : first.deadline,
                lastRefusalNanos,
                nowNanos);
        if (waitingOperations.isEmpty() && !backlog.isOverloaded() && nowNanos - lastRefusalNanos > RECOVERY_NANOS) {
            removeLimit();
        }
    }

    Backlog getBacklog() {
        return backlog;
    }

    /** Resumes every waiting operation. */
    void removeLimit() {
        limit = Double.POSITIVE_INFINITY;
        resumeOperations();
    }

    private void lowerLimit(long nowNanos) {
        // A saturated node refuses in rare batches, each of which stands for the ticks since the previous one.
        long tickCount = isLimited()
                ? Math.max(1, Math.min((nowNanos - lastRefusalNanos) / TICK_NANOS, MAX_TICKS_PER_DECREASE))
                : 1;
        if (!isLimited()) {
            backlog = backlog.createSuccessor(nowNanos, answerRate.getRatePerSecond());
            tickStartLimit = limit;
            maxOutstandingCount = outstandingCount;
        }
        if (tickRefusalCount++ == 0) {
            wasNodeStalled = nowNanos - lastAnswerNanos >= MAX_ANSWER_GAP_NANOS;
            double minFraction = wasNodeStalled ? MIN_UNANSWERED_FRACTION_PER_TICK : MIN_FRACTION_PER_TICK;
            tickMinLimit = Math.max(
                    MIN_LIMIT,
                    Math.pow(minFraction, (double) tickCount)
                            * Math.min(Math.min(limit, tickStartLimit), maxOutstandingCount));
        }
        limit = Math.max(tickMinLimit, Math.min(limit, 2.0 * maxOutstandingCount) - 1);
        lastRefusalNanos = nowNanos;
    }

    private boolean hasFreeSlot() {
        return outstandingCount + tickRefusalCount + 1 <= limit;
    }

    private void resumeOperations() {
        while (!waitingOperations.isEmpty() && hasFreeSlot()) {
            onResume.accept(waitingOperations.removeFirst());
        }
    }
}
