package io.kopra.client;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.kopra.api.BufferedTransaction;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.ReadTransaction;
import io.kopra.api.ReadVersion;
import io.kopra.api.Transaction;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Writes;
import io.kopra.client.CommitOutcome.Committed;
import io.kopra.client.CommitOutcome.Refused;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs transaction functions on the calling thread, which blocks on their reads and commits. */
record TransactionRunner(Dispatcher dispatcher, String groupId) {
    private static final Duration PIN_RELEASE_TIMEOUT = Duration.ofMillis(500);

    /** Only a refusal reruns the function: the dispatcher resolves an undecided commit, or ends it as unknown. */
    <T> TransactionResult<T> runOptimistically(
            Deadline deadline, Function<Transaction, ? extends @Nullable T> function) {
        RerunPermits permits = dispatcher.getRerunPermits();
        TransactionResult<T> result = runThroughTurns(deadline, function, false);
        for (int backoffCount = 0;
                canRerun(result, deadline) && permits.acquirePermit(groupId, deadline);
                backoffCount++) {
            try {
                result = runThroughTurns(deadline, function, true);
                if (canRerun(result, deadline)) {
                    // The permit is held meanwhile, so the backoff limits the reruns of the whole client.
                    long delayNanos = Backoff.computeDelayNanos(backoffCount, ThreadLocalRandom.current());
                    Uninterruptibles.sleepUninterruptibly(
                            Math.min(delayNanos, deadline.getRemainingNanos(System.nanoTime())), TimeUnit.NANOSECONDS);
                }
            } finally {
                permits.releasePermit(groupId);
            }
        }
        return result;
    }

    /** Runs {@code function}, and runs it again at once after each refusal that grants a turn. */
    private <T> TransactionResult<T> runThroughTurns(
            Deadline deadline, Function<Transaction, ? extends @Nullable T> function, boolean isRerun) {
        TransactionResult<T> result = runOnce(deadline, function, 0, isRerun);
        while (canRerun(result, deadline)
                && result.outcome() instanceof Refused refused
                && refused.error().getTurnId() != 0) {
            result = runOnce(deadline, function, refused.error().getTurnId(), true);
        }
        return result;
    }

    private static boolean canRerun(TransactionResult<?> result, Deadline deadline) {
        return result.outcome() instanceof Refused refused
                && refused.error().getCode() == ErrorCode.STALE_POSITION
                && !deadline.isExpired(System.nanoTime());
    }

    <T extends @Nullable Object> T runReadOnly(
            ReadMode mode, Duration readTimeout, Function<ReadTransaction, T> function) {
        RemoteReader reader = new RemoteReader(
                mode.createRequestBuilder().setCreatesPin(true).build(),
                read -> executeRead(read, Deadline.startTimeout(readTimeout)));
        try {
            return function.apply(new BufferedTransaction(groupId, reader::getVersion, reader, reader));
        } finally {
            ReadRequest release = reader.createPinRelease();
            if (release != null) {
                // If this fails, the dispatcher repeats it.
                executeRead(release, Deadline.startTimeout(PIN_RELEASE_TIMEOUT));
            }
        }
    }

    private <T> TransactionResult<T> runOnce(
            Deadline deadline, Function<Transaction, ? extends @Nullable T> function, long turnId, boolean isRerun) {
        long startNanos = System.nanoTime();
        RemoteReader reader = new RemoteReader(ReadRequest.getDefaultInstance(), read -> executeRead(read, deadline));
        BufferedTransaction transaction = new BufferedTransaction(groupId, reader::getVersion, reader, reader);
        T value = null;
        Writes writes = Writes.getDefaultInstance();
        try {
            value = function.apply(transaction);
            writes = transaction.getWrites();
            if (!transaction.hasWrites()) {
                // The outcome needs a position, and the read that fetches it can fail like any other.
                reader.getVersion();
            }
        } catch (RuntimeException exception) {
            if (reader.getFailure() == null) {
                if (exception instanceof KopraException failure && isInvalidInput(failure.getCode())) {
                    return createRefusal(RetryState.createErrorResponse(failure.getError()));
                }
                throw exception;
            }
        }
        Response readFailure = reader.getFailure();
        if (readFailure != null) {
            boolean needsTurn = isRerun
                    && deadline.canAwaitTurn(System.nanoTime())
                    && readFailure.getError().getCode() == ErrorCode.STALE_POSITION;
            return createRefusal(
                    needsTurn ? awaitTurn(reader.getVersion(), readFailure, startNanos, deadline) : readFailure);
        }
        if (!transaction.hasWrites()) {
            return new TransactionResult<>(
                    new Committed(
                            TransactionId.generateUnsentId(System.currentTimeMillis()),
                            reader.getVersion().position(),
                            reader.getVersion().historyId(),
                            ByteString.EMPTY),
                    value);
        }
        CommitRequest.Builder commit = CommitRequest.newBuilder().setWrites(writes);
        if (reader.hasPosition()) {
            // A first run must not take a turn from the transactions that already wait in this client.
            boolean requestsTurn = deadline.canAwaitTurn(System.nanoTime())
                    && (isRerun || !dispatcher.getRerunPermits().isContended(groupId));
            commit.setBasePosition(reader.getVersion().position())
                    .setHistoryId(reader.getVersion().historyId())
                    .setRequestsTurn(requestsTurn)
                    .setReservationMillis(computeReservationMillis(startNanos))
                    .setTurnId(turnId);
        }
        CommitOutcome outcome =
                executeRequest(Requests.createCommit(groupId, commit), deadline).getOutcome();
        return new TransactionResult<>(outcome, outcome instanceof Refused ? null : value);
    }

    /**
     * On a busy group, a function with several reads may never reach its commit, where turns are given. An empty commit
     * on the stale position cannot succeed, and joins the queue for a turn.
     */
    private Response awaitTurn(ReadVersion staleVersion, Response readFailure, long startNanos, Deadline deadline) {
        CommitRequest.Builder commit = CommitRequest.newBuilder()
                .setWrites(Writes.getDefaultInstance())
                .setBasePosition(staleVersion.position())
                .setHistoryId(staleVersion.historyId())
                .setRequestsTurn(true)
                .setReservationMillis(computeReservationMillis(startNanos));
        Response response =
                executeRequest(Requests.createCommit(groupId, commit), deadline).getResponse();
        return response.getError().getCode() == ErrorCode.STALE_POSITION ? response : readFailure;
    }

    /** Returns twice the duration of the run that began at {@code startNanos}, or 0 if no reservation could cover a rerun. */
    private static int computeReservationMillis(long startNanos) {
        long runMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
        return runMillis < Limits.MAX_RESERVATION.toMillis() ? (int) (2 * runMillis) : 0;
    }

    private static boolean isInvalidInput(ErrorCode code) {
        return code == ErrorCode.LIMIT_EXCEEDED || code == ErrorCode.INVALID_REQUEST;
    }

    private static <T> TransactionResult<T> createRefusal(Response failure) {
        return new TransactionResult<>(
                new Refused(
                        Requests.generateTransactionId(),
                        failure.getError(),
                        failure.getPosition(),
                        failure.getHistoryId()),
                null);
    }

    private Response executeRead(ReadRequest read, Deadline deadline) {
        return executeRequest(Requests.createRead(groupId, read), deadline).getResponse();
    }

    private RetryState executeRequest(Request request, Deadline deadline) {
        dispatcher.checkBlockingAllowed();
        return dispatcher.submitRequest(request, deadline).join();
    }
}
