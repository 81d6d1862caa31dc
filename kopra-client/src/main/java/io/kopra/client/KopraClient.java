package io.kopra.client;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.ReadTransaction;
import io.kopra.api.StreamedValue;
import io.kopra.api.Transaction;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.WatchRequest;
import io.kopra.api.proto.Writes;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The blocking client. It is thread-safe; share one per process and site. A method without its own description waits
 * for the method of the same name in {@link AsyncKopraClient}. A write returns a {@link CommitOutcome}, and a failed
 * read throws {@link KopraException}. Waits end at the timeout or when the client is closed, not on an interrupt.
 */
public final class KopraClient implements AutoCloseable {
    private final AsyncKopraClient asyncClient;

    public KopraClient(ClientConfig config) {
        this(new AsyncKopraClient(config));
    }

    /** Shares the connections of {@code asyncClient}. Closing either closes both. */
    public KopraClient(AsyncKopraClient asyncClient) {
        this.asyncClient = asyncClient;
    }

    public AsyncKopraClient getAsyncClient() {
        return asyncClient;
    }

    /**
     * Runs {@code function} on the group's current state and commits its writes at the next position. If another commit
     * comes first, the function runs again, until the timeout; so it must have no effect outside the transaction. Its
     * writes take effect at most once.
     *
     * <p>A failed read or an exceeded limit is returned as a refusal. Any other exception of the function discards the
     * writes and propagates.
     */
    public CommitOutcome runTransaction(String groupId, Duration timeout, Consumer<Transaction> function) {
        return computeInTransaction(groupId, timeout, transaction -> {
                    function.accept(transaction);
                    return true;
                })
                .outcome();
    }

    /** Like {@link #runTransaction}, for a function that returns a value. */
    public <T> TransactionResult<T> computeInTransaction(
            String groupId, Duration timeout, Function<Transaction, ? extends @Nullable T> function) {
        return createRunner(groupId).<T>runOptimistically(Deadline.startTimeout(timeout), function);
    }

    /**
     * Runs {@code function} once. All its reads see one position, while writes go on. A read throws {@code
     * POSITION_TOO_OLD} if the node that pinned the position has restarted or released it.
     *
     * @param readTimeout the timeout of each read
     */
    public <T extends @Nullable Object> T runReadOnlyTransaction(
            String groupId, ReadMode mode, Duration readTimeout, Function<ReadTransaction, T> function) {
        return createRunner(groupId).runReadOnly(mode, readTimeout, function);
    }

    public Response executeRead(String groupId, ReadRequest read, Duration timeout) {
        return awaitResult(() -> asyncClient.executeRead(groupId, read, timeout));
    }

    public CommitOutcome executeCommit(String groupId, CommitRequest commit, Duration timeout) {
        return awaitResult(() -> asyncClient.executeCommit(groupId, commit, timeout));
    }

    public CommitOutcome resolveCommit(String groupId, TransactionId transactionId, Duration timeout) {
        return awaitResult(() -> asyncClient.resolveCommit(groupId, transactionId, timeout));
    }

    public ValueResult getValue(String groupId, Key key, ReadMode mode, Duration timeout) {
        return awaitResult(() -> asyncClient.getValue(groupId, key, mode, timeout));
    }

    public Response scanPage(String groupId, Scan scan, ReadMode mode, Duration timeout) {
        return awaitResult(() -> asyncClient.scanPage(groupId, scan, mode, timeout));
    }

    public CommitOutcome commitWrites(
            String groupId, long basePosition, long historyId, Writes writes, Duration timeout) {
        return awaitResult(() -> asyncClient.commitWrites(groupId, basePosition, historyId, writes, timeout));
    }

    public CommitOutcome commitWrites(String groupId, Writes writes, Duration timeout) {
        return awaitResult(() -> asyncClient.commitWrites(groupId, writes, timeout));
    }

    public CommitOutcome callProcedure(String groupId, String name, ByteString argument, Duration timeout) {
        return awaitResult(() -> asyncClient.callProcedure(groupId, name, argument, timeout));
    }

    public CommitOutcome commitConditionalWrite(String groupId, ConditionalWrite write, Duration timeout) {
        return awaitResult(() -> asyncClient.commitConditionalWrite(groupId, write, timeout));
    }

    public Response pollChanges(String groupId, long afterPosition, long historyId, Duration timeout) {
        return awaitResult(() -> asyncClient.pollChanges(groupId, afterPosition, historyId, timeout));
    }

    public Response pollChanges(String groupId, WatchRequest request, Duration timeout) {
        return awaitResult(() -> asyncClient.pollChanges(groupId, request, timeout));
    }

    /** Returns at once: see {@link AsyncKopraClient#watchGroup}. */
    public Watch watchGroup(String groupId, long afterPosition, long historyId, WatchListener listener) {
        return asyncClient.watchGroup(groupId, afterPosition, historyId, listener);
    }

    /** Returns at once: see {@link AsyncKopraClient#watchGroup(String, WatchRequest, WatchListener)}. */
    public Watch watchGroup(String groupId, WatchRequest request, WatchListener listener) {
        return asyncClient.watchGroup(groupId, request, listener);
    }

    /**
     * Stores {@code input}, up to 100 MiB, in chunks. No key has the value until a transaction on the same group calls
     * {@link StreamedValue#attachValue}, which must follow within a day. Throws {@link KopraException} if a chunk fails.
     *
     * @param chunkTimeout the timeout of each chunk
     */
    public StreamedValue uploadValue(String groupId, InputStream input, Duration chunkTimeout) throws IOException {
        return new ValueStreamer(this, groupId, chunkTimeout).uploadValue(input);
    }

    /**
     * Writes the streamed value at {@code key} to {@code output}, as of one position. Returns false if the row is absent.
     * After an exception, {@code output} may have a part of the value.
     *
     * @param readTimeout the timeout of each read
     */
    public boolean downloadValue(String groupId, Key key, ReadMode mode, OutputStream output, Duration readTimeout)
            throws IOException {
        return new ValueStreamer(this, groupId, readTimeout).downloadValue(key, mode, output);
    }

    public CommitOutcome setPlacement(String groupId, String homeSite, List<String> fullSites, Duration timeout) {
        return awaitResult(() -> asyncClient.setPlacement(groupId, homeSite, fullSites, timeout));
    }

    public CommitOutcome deleteGroup(String groupId, Duration timeout) {
        return awaitResult(() -> asyncClient.deleteGroup(groupId, timeout));
    }

    public TimerPage listTimers(String groupId, KeyRange range, Duration timeout) {
        return awaitResult(() -> asyncClient.listTimers(groupId, range, timeout));
    }

    public DeadLetterPage listDeadLetters(String groupId, ByteString afterId, Duration timeout) {
        return awaitResult(() -> asyncClient.listDeadLetters(groupId, afterId, timeout));
    }

    public CommitOutcome replayDeadLetter(String groupId, ByteString deadLetterId, Duration timeout) {
        return awaitResult(() -> asyncClient.replayDeadLetter(groupId, deadLetterId, timeout));
    }

    public CommitOutcome discardDeadLetter(String groupId, ByteString deadLetterId, Duration timeout) {
        return awaitResult(() -> asyncClient.discardDeadLetter(groupId, deadLetterId, timeout));
    }

    @Override
    public void close() {
        asyncClient.close();
    }

    private TransactionRunner createRunner(String groupId) {
        return new TransactionRunner(asyncClient.getDispatcher(), groupId);
    }

    <T> T awaitResult(Supplier<CompletableFuture<T>> call) {
        asyncClient.getDispatcher().checkBlockingAllowed();
        try {
            return call.get().join();
        } catch (CompletionException exception) {
            if (exception.getCause() instanceof KopraException failure) {
                // A new exception has the caller's stack trace instead of the event loop's.
                throw new KopraException(failure.getError());
            }
            throw exception;
        }
    }
}
