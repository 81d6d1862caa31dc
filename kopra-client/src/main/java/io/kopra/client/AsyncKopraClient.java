package io.kopra.client;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.kopra.api.HistoryIds;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.Transaction;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.ResolveDeadLetter;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.SetPlacement;
import io.kopra.api.proto.WatchRequest;
import io.kopra.api.proto.Writes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous client. It is thread-safe, and has one event loop thread, which completes the futures: callbacks
 * must not block. It connects on first use, prefers its own site, and fails over to the others.
 *
 * <p>Each call retries until its timeout, unless a node stays overloaded. A write's future never fails: it yields a {@link CommitOutcome}, up to 1.6 s
 * after the timeout if a copy was in flight then. A read's future fails with {@link KopraException}.
 */
public final class AsyncKopraClient implements AutoCloseable {

    private final Dispatcher dispatcher;

    public AsyncKopraClient(ClientConfig config) {
        this(config, ClientOptions.DEFAULT);
    }

    public AsyncKopraClient(ClientConfig config, ClientOptions options) {
        dispatcher = new Dispatcher(config, options);
    }

    /** Runs any read. The response has the position, and one result for each query. */
    public CompletableFuture<Response> executeRead(String groupId, ReadRequest read, Duration timeout) {
        return executeForResponse(Requests.createRead(groupId, read), timeout);
    }

    /**
     * Runs any commit, exactly once. Leave {@code transaction_id} empty to have one generated. With an id of your own,
     * a repeated call returns the first result; since such a call may have preceded this one, a failure that does not
     * decide the id, such as {@code NO_MAJORITY}, is {@link CommitOutcome.Unknown}.
     *
     * @throws KopraException if {@code transaction_id} is neither empty nor 16 bytes long
     */
    public CompletableFuture<CommitOutcome> executeCommit(String groupId, CommitRequest commit, Duration timeout) {
        if (!commit.getTransactionId().isEmpty()) {
            TransactionId.checkSize(commit.getTransactionId());
        }
        return submitCommit(groupId, commit.toBuilder(), timeout);
    }

    /**
     * Decides a write whose outcome is {@link CommitOutcome.Unknown}, without needing its content. Returns the write's
     * first result if it has one. Otherwise the group records a {@code STALE_POSITION} refusal under {@code
     * transactionId}, so the write never takes effect. The outcome is unknown again if the group cannot commit in time,
     * or no longer remembers the id. A transaction function that wrote nothing has no stored outcome, and is reported as
     * committed at position 0.
     */
    public CompletableFuture<CommitOutcome> resolveCommit(
            String groupId, TransactionId transactionId, Duration timeout) {
        if (transactionId.isUnsent()) {
            return CompletableFuture.completedFuture(
                    new CommitOutcome.Committed(transactionId, 0, HistoryIds.NONE, ByteString.EMPTY));
        }
        CommitRequest.Builder commit = CommitRequest.newBuilder()
                .setTransactionId(transactionId.bytes())
                .setBasePosition(HistoryIds.UNREACHABLE_POSITION)
                .setWrites(Writes.getDefaultInstance());
        return submitCommit(groupId, commit, timeout);
    }

    public CompletableFuture<ValueResult> getValue(String groupId, Key key, ReadMode mode, Duration timeout) {
        return executeQuery(groupId, Requests.createGetQuery(key.bytes()), mode, timeout)
                .thenApply(response -> new ValueResult(
                        response.getPosition(),
                        response.getHistoryId(),
                        response.getResetToken(),
                        ValueResult.extractValue(response.getResults(0))));
    }

    /** Reads one page, which is the response's only result. */
    public CompletableFuture<Response> scanPage(String groupId, Scan scan, ReadMode mode, Duration timeout) {
        return executeQuery(groupId, Requests.createScanQuery(scan), mode, timeout);
    }

    /**
     * Commits directly after {@code basePosition} if that has {@code historyId}, or is refused with {@code STALE_POSITION}. The commit is at {@code
     * basePosition + 1}, except that a group's first commit, after position 0, may have any positive position.
     */
    public CompletableFuture<CommitOutcome> commitWrites(
            String groupId, long basePosition, long historyId, Writes writes, Duration timeout) {
        return submitCommit(
                groupId,
                CommitRequest.newBuilder()
                        .setBasePosition(basePosition)
                        .setHistoryId(historyId)
                        .setWrites(writes),
                timeout);
    }

    /** Commits at the end of the log. */
    public CompletableFuture<CommitOutcome> commitWrites(String groupId, Writes writes, Duration timeout) {
        return submitCommit(groupId, CommitRequest.newBuilder().setWrites(writes), timeout);
    }

    public CompletableFuture<CommitOutcome> callProcedure(
            String groupId, String name, ByteString argument, Duration timeout) {
        ProcedureCall call =
                ProcedureCall.newBuilder().setName(name).setArgument(argument).build();
        return submitCommit(groupId, CommitRequest.newBuilder().setProcedureCall(call), timeout);
    }

    public CompletableFuture<CommitOutcome> commitConditionalWrite(
            String groupId, ConditionalWrite write, Duration timeout) {
        return submitCommit(groupId, CommitRequest.newBuilder().setConditionalWrite(write), timeout);
    }

    /**
     * Like {@link KopraClient#computeInTransaction}. The function blocks on its reads, so it occupies a thread of {@code
     * executor} until the outcome is known; virtual threads suit it. An exception of the function fails the future.
     */
    public <T> CompletableFuture<TransactionResult<T>> computeInTransaction(
            String groupId,
            Duration timeout,
            Executor executor,
            Function<Transaction, ? extends @Nullable T> function) {
        Deadline deadline = Deadline.startTimeout(timeout);
        return CompletableFuture.supplyAsync(
                () -> new TransactionRunner(dispatcher, groupId).<T>runOptimistically(deadline, function), executor);
    }

    /** Delivers the group's changes after {@code afterPosition}, which must have {@code historyId}, until the watch is closed. */
    public Watch watchGroup(String groupId, long afterPosition, long historyId, WatchListener listener) {
        return watchGroup(
                groupId,
                WatchRequest.newBuilder()
                        .setAfterPosition(afterPosition)
                        .setHistoryId(historyId)
                        .build(),
                listener);
    }

    /** Delivers the changes to a key range, or only positions, as {@code request} selects. */
    public Watch watchGroup(String groupId, WatchRequest request, WatchListener listener) {
        Watch watch = new Watch(dispatcher, groupId, request, listener);
        watch.pollChanges();
        return watch;
    }

    /**
     * Waits for changes after {@code afterPosition}; at the timeout the response has none. Continue after the response's
     * position and history id. Fails as soon as every site has failed, so that the caller learns that it is cut off.
     */
    public CompletableFuture<Response> pollChanges(
            String groupId, long afterPosition, long historyId, Duration timeout) {
        return pollChanges(
                groupId,
                WatchRequest.newBuilder()
                        .setAfterPosition(afterPosition)
                        .setHistoryId(historyId)
                        .build(),
                timeout);
    }

    /** Waits for the changes to a key range, or only for a position, as {@code request} selects. */
    public CompletableFuture<Response> pollChanges(String groupId, WatchRequest request, Duration timeout) {
        return executeForResponse(Watch.createPollRequest(groupId, request), timeout);
    }

    /** Also accepts a response that is still arriving, for up to {@code maxTransferTime} after {@code timeout}. */
    public CompletableFuture<Response> pollChanges(
            String groupId, WatchRequest request, Duration timeout, Duration maxTransferTime) {
        Operation poll = new Operation(Watch.createPollRequest(groupId, request), Deadline.startTimeout(timeout));
        poll.responseGraceMillis += Longs.constrainToRange(
                TimeUnit.MILLISECONDS.convert(maxTransferTime), 0, Watch.MAX_TRANSFER_TIME.toMillis());
        return requireResponse(dispatcher.submitOperation(poll));
    }

    /** An empty {@code fullSites} means the home and its nearest sites. */
    public CompletableFuture<CommitOutcome> setPlacement(
            String groupId, String homeSite, List<String> fullSites, Duration timeout) {
        SetPlacement placement = SetPlacement.newBuilder()
                .setHomeSite(homeSite)
                .addAllFullSites(fullSites)
                .build();
        return submitCommit(groupId, CommitRequest.newBuilder().setSetPlacement(placement), timeout);
    }

    public CompletableFuture<CommitOutcome> deleteGroup(String groupId, Duration timeout) {
        return submitCommit(
                groupId, CommitRequest.newBuilder().setDeleteGroup(DeleteGroup.getDefaultInstance()), timeout);
    }

    /** Lists one page of the group's pending and suspended timers whose keys are in {@code range}. */
    public CompletableFuture<TimerPage> listTimers(String groupId, KeyRange range, Duration timeout) {
        Query query = Query.newBuilder()
                .setScanTimers(Scan.newBuilder().setRange(range))
                .build();
        return executeQuery(groupId, query, ReadMode.CURRENT, timeout)
                .thenApply(response -> TimerPage.parsePage(response.getResults(0)));
    }

    /**
     * Resumes the suspended timers whose keys are in {@code range}, with one commit for each page, and returns their count. A
     * failure may leave some suspended, and the call may be repeated. {@code timeout} applies to each request.
     */
    public CompletableFuture<Long> resumeTimers(String groupId, KeyRange range, Duration timeout) {
        return new TimerResumer(this, groupId, timeout).resumeRange(range, 0);
    }

    /** Lists one page of the group's dead letters. {@code afterId} is the last id of the previous page, or empty. */
    public CompletableFuture<DeadLetterPage> listDeadLetters(String groupId, ByteString afterId, Duration timeout) {
        return executeQuery(groupId, DeadLetterPage.createQuery(afterId), ReadMode.CURRENT, timeout)
                .thenApply(response -> DeadLetterPage.parsePage(response.getResults(0)));
    }

    /** Applies a dead letter and removes it, in one transaction. */
    public CompletableFuture<CommitOutcome> replayDeadLetter(
            String groupId, ByteString deadLetterId, Duration timeout) {
        return resolveDeadLetter(groupId, ResolveDeadLetter.newBuilder().setDeadLetterId(deadLetterId), timeout);
    }

    public CompletableFuture<CommitOutcome> discardDeadLetter(
            String groupId, ByteString deadLetterId, Duration timeout) {
        return resolveDeadLetter(
                groupId,
                ResolveDeadLetter.newBuilder().setDeadLetterId(deadLetterId).setIsDiscarded(true),
                timeout);
    }

    /** Ends unfinished calls and closes the connections, without waiting. A commit in flight ends as unknown. */
    @Override
    public void close() {
        dispatcher.close();
    }

    Dispatcher getDispatcher() {
        return dispatcher;
    }

    private CompletableFuture<CommitOutcome> resolveDeadLetter(
            String groupId, ResolveDeadLetter.Builder resolution, Duration timeout) {
        return submitCommit(groupId, CommitRequest.newBuilder().setResolveDeadLetter(resolution), timeout);
    }

    private CompletableFuture<Response> executeQuery(String groupId, Query query, ReadMode mode, Duration timeout) {
        return executeRead(
                groupId, mode.createRequestBuilder().addQueries(query).build(), timeout);
    }

    private CompletableFuture<Response> executeForResponse(Request request, Duration timeout) {
        return requireResponse(dispatcher.submitRequest(request, Deadline.startTimeout(timeout)));
    }

    private static CompletableFuture<Response> requireResponse(CompletableFuture<RetryState> result) {
        return result.thenApply(retryState -> {
            Response response = retryState.getResponse();
            if (response.hasError()) {
                throw new KopraException(response.getError());
            }
            return response;
        });
    }

    private CompletableFuture<CommitOutcome> submitCommit(
            String groupId, CommitRequest.Builder commit, Duration timeout) {
        return dispatcher
                .submitRequest(Requests.createCommit(groupId, commit), Deadline.startTimeout(timeout))
                .thenApply(RetryState::getOutcome);
    }
}
