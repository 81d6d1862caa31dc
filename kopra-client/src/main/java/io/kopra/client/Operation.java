package io.kopra.client;

import io.kopra.api.TransactionId;
import io.kopra.api.proto.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One request from submission to completion. After submission, only the event loop uses it. */
final class Operation {
    /** Enough to ask five distant sites in turn, and below the timeout of a {@link Watch}'s polls. */
    private static final long MIN_ROUND_NANOS = Duration.ofSeconds(1).toNanos();

    final RetryState retryState;
    final Deadline deadline;
    final int byteCount;

    /** The request is a watch whose timeout lets it ask every site. */
    final boolean isLongPoll;

    final CompletableFuture<RetryState> completion = new CompletableFuture<>();

    /** The nodes that failed this request since its last backoff. */
    final List<NodeEndpoint> failedEndpoints = new ArrayList<>();

    /** The time of the first of {@link #failedEndpoints}, or else of the submission. */
    long failoverNanos = System.nanoTime();

    /** How often a watch has asked all nodes again after {@code POSITION_TOO_OLD}. */
    int retentionRoundCount;

    /** How long after its timeout a copy's response may still arrive. */
    long responseGraceMillis = 500;

    int backoffCount;

    /** A copy has ended without a final response. */
    boolean hasFailedCopy;

    /** The watch has waited because every node was at its watch limit, and now asks one for the changes so far. */
    boolean ignoresWatchLimit;

    /** The last routing found that every node has failed this request or is unreachable. */
    boolean hasNoUsableEndpoint;

    /** The window in which the outstanding copy has a slot. */
    @Nullable
    RequestWindow window;

    boolean hasWaitedForSlot;

    /** The last copy was forwarded to an overloaded node. */
    boolean isRefusedRemotely;

    /** When the outstanding copy counts as lost. */
    long responseDueNanos;

    Operation(Request request, Deadline deadline) {
        this(request, deadline, TransactionId::generateId);
    }

    Operation(Request request, Deadline deadline, LongFunction<TransactionId> idGenerator) {
        this.retryState = new RetryState(request, idGenerator);
        this.deadline = deadline;
        this.byteCount = request.getSerializedSize();
        this.isLongPoll = request.hasWatch() && deadline.getRemainingNanos(System.nanoTime()) > MIN_ROUND_NANOS;
    }

    Request getRequest() {
        return retryState.getRequest();
    }
}
