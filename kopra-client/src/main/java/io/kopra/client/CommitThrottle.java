package io.kopra.client;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the commits of each group that has refused one as {@code OVERLOADED}, and sends one for each that succeeds. The
 * leader then receives about what it can commit, where independent retries would multiply the excess load
 * (journal/contention.md). Used only on the event loop.
 */
final class CommitThrottle {
    /** After this time without a refusal, each success releases two commits, which doubles the rate per round trip. */
    private static final long RECOVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final Response HELD_RESPONSE =
            RetryState.createErrorResponse(ErrorCode.OVERLOADED, "The group cannot keep up with this client's writes");

    private static final class Group {
        final DeadlineQueue<Operation> operations = new DeadlineQueue<>(operation -> operation.deadline);
        long lastRefusalNanos;
        int backoffCount;
    }

    private final EventLoop eventLoop;
    private final int maxHeldCount;
    private final Consumer<Operation> onResume;
    private final Consumer<Operation> onFinish;
    private final Map<String, Group> groups = new HashMap<>();
    private final Map<Operation, Future<?>> timeoutsByOperation = new HashMap<>();

    /** A commit beyond {@code maxHeldCount} goes to {@code onFinish} at once, and any other at its deadline. */
    CommitThrottle(EventLoop eventLoop, int maxHeldCount, Consumer<Operation> onResume, Consumer<Operation> onFinish) {
        this.eventLoop = eventLoop;
        this.maxHeldCount = maxHeldCount;
        this.onResume = onResume;
        this.onFinish = onFinish;
    }

    /** Takes a new request if it is a commit and earlier ones of its group are held, and returns whether it did. */
    boolean tryHoldOperation(Operation operation) {
        Group group = findGroup(operation);
        if (group == null || group.operations.isEmpty()) {
            return false;
        }
        operation.retryState.handleResponse(HELD_RESPONSE);
        holdOperation(group, operation);
        return true;
    }

    /** Takes a commit that a node has refused as {@code OVERLOADED}. */
    void handleRefusal(Operation operation) {
        String groupId = operation.getRequest().getGroupId();
        Group group = groups.get(groupId);
        if (group == null) {
            group = new Group();
            group.backoffCount = operation.backoffCount;
            groups.put(groupId, group);
            scheduleProbe(groupId, group);
        }
        operation.backoffCount++;
        group.lastRefusalNanos = System.nanoTime();
        holdOperation(group, operation);
    }

    /** Notes that a node has given {@code operation} its final response. */
    void handleAnswer(Operation operation) {
        Group group = findGroup(operation);
        if (group != null) {
            group.backoffCount = 0;
            releaseOperation(group);
            if (System.nanoTime() - group.lastRefusalNanos > RECOVERY_NANOS) {
                releaseOperation(group);
            }
        }
    }

    void releaseAllOperations() {
        for (Group group : List.copyOf(groups.values())) {
            while (!group.operations.isEmpty()) {
                releaseOperation(group);
            }
        }
    }

    private @Nullable Group findGroup(Operation operation) {
        return groups.isEmpty() || !operation.getRequest().hasCommit()
                ? null
                : groups.get(operation.getRequest().getGroupId());
    }

    private void holdOperation(Group group, Operation operation) {
        if (timeoutsByOperation.size() >= maxHeldCount) {
            onFinish.accept(operation);
            return;
        }
        group.operations.addElement(operation);
        Runnable expireOperation = () -> {
            timeoutsByOperation.remove(operation);
            group.operations.removeElement(operation);
            onFinish.accept(operation);
        };
        long remainingNanos = operation.deadline.getRemainingNanos(System.nanoTime());
        timeoutsByOperation.put(operation, eventLoop.schedule(expireOperation, remainingNanos, TimeUnit.NANOSECONDS));
    }

    private void releaseOperation(Group group) {
        Operation operation = group.operations.pollElement(System.nanoTime());
        if (operation != null) {
            Objects.requireNonNull(timeoutsByOperation.remove(operation)).cancel(false);
            onResume.accept(operation);
        }
    }

    /** Releases one commit after each backoff delay, so that the group resumes even if none is in flight. */
    @SuppressWarnings("FutureReturnValueIgnored") // The timer is never cancelled.
    private void scheduleProbe(String groupId, Group group) {
        Runnable sendProbe = () -> {
            releaseOperation(group);
            if (group.operations.isEmpty()) {
                groups.remove(groupId);
            } else {
                scheduleProbe(groupId, group);
            }
        };
        long delayNanos = Backoff.computeDelayNanos(group.backoffCount++, ThreadLocalRandom.current());
        eventLoop.schedule(sendProbe, delayNanos, TimeUnit.NANOSECONDS);
    }
}
