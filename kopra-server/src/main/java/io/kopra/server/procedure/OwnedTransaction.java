package io.kopra.server.procedure;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Timer;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The transaction that a procedure sees, in the node and in a child process. Only the thread of its call may use it, and only
 * until the call ends: the snapshot, the overlay and the connection below it are not thread-safe, and serve later calls.
 */
final class OwnedTransaction implements Transaction {
    private static final ThreadLocal<@Nullable OwnedTransaction> CURRENT_TRANSACTION = new ThreadLocal<>();

    private final Thread ownerThread = Thread.currentThread();

    /** Null once the call has ended, so that a procedure that keeps this object keeps no rows. */
    private volatile @Nullable Transaction delegate;

    private volatile @Nullable IllegalStateException misuse;

    private OwnedTransaction(Transaction delegate) {
        this.delegate = delegate;
    }

    /** Throws {@link IllegalStateException} if the call has misused a transaction, also if {@code procedure} has caught that. */
    static ByteString executeCall(Procedure procedure, Transaction delegate, ByteString argument) {
        OwnedTransaction transaction = new OwnedTransaction(delegate);
        CURRENT_TRANSACTION.set(transaction);
        try {
            ByteString result = procedure.execute(transaction, argument);
            transaction.checkNoMisuse();
            return result;
        } catch (RuntimeException failure) {
            transaction.checkNoMisuse();
            throw failure;
        } finally {
            transaction.delegate = null;
            CURRENT_TRANSACTION.set(null);
        }
    }

    private void checkNoMisuse() {
        IllegalStateException failure = misuse;
        if (failure != null) {
            throw failure;
        }
    }

    private Transaction getDelegate() {
        Transaction transaction = delegate;
        if (transaction != null && Thread.currentThread().equals(ownerThread)) {
            return transaction;
        }
        OwnedTransaction callerTransaction = CURRENT_TRANSACTION.get();
        IllegalStateException failure = new IllegalStateException(
                transaction == null || callerTransaction != null
                        ? "The procedure used the Transaction of another call. A Transaction is valid only in the call of"
                                + " execute that received it, so do not keep it in a field or in a cached object"
                        : "The procedure used its Transaction on thread '%s'. Only the thread that runs execute may use it"
                                .formatted(Thread.currentThread().getName()));
        // The call that runs on this thread is at fault. A thread without a call works for this transaction's.
        (callerTransaction == null ? this : callerTransaction).misuse = failure;
        throw failure;
    }

    @Override
    public String getGroupId() {
        return getDelegate().getGroupId();
    }

    @Override
    public long getPosition() {
        return getDelegate().getPosition();
    }

    @Override
    public long getHistoryId() {
        return getDelegate().getHistoryId();
    }

    @Override
    public long getResetToken() {
        return getDelegate().getResetToken();
    }

    @Override
    public @Nullable ByteString getValue(Key key) {
        return getDelegate().getValue(key);
    }

    @Override
    public List<@Nullable ByteString> getValues(List<Key> keys) {
        return getDelegate().getValues(keys);
    }

    @Override
    public QueryResult scanPage(Scan scan) {
        return getDelegate().scanPage(scan);
    }

    @Override
    public void putValue(Key key, ByteString value) {
        getDelegate().putValue(key, value);
    }

    @Override
    public void deleteRow(Key key) {
        getDelegate().deleteRow(key);
    }

    @Override
    public void deleteRange(KeyRange range) {
        getDelegate().deleteRange(range);
    }

    @Override
    public void enqueueMessage(QueueMessage message) {
        getDelegate().enqueueMessage(message);
    }

    @Override
    public @Nullable Timer getTimer(Key timerKey) {
        return getDelegate().getTimer(timerKey);
    }

    @Override
    public void scheduleMessage(Key timerKey, Instant dueTime, QueueMessage message) {
        getDelegate().scheduleMessage(timerKey, dueTime, message);
    }

    @Override
    public boolean cancelCall(Key timerKey) {
        return getDelegate().cancelCall(timerKey);
    }

    @Override
    public boolean resumeCall(Key timerKey) {
        return getDelegate().resumeCall(timerKey);
    }
}
