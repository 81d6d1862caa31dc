package io.kopra.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.KopraException;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.ConditionalWriteResult;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RequestError;

/** What became of a write. */
public sealed interface CommitOutcome {
    TransactionId transactionId();

    /**
     * Returns this outcome if it is committed. Otherwise throws {@link KopraException}: with the refusal's code, or with
     * {@code OUTCOME_UNKNOWN}.
     */
    Committed requireCommitted();

    /**
     * The write took effect exactly once.
     *
     * @param position the write's log position; for a transaction that wrote nothing, the position that it read
     * @param historyId the history id of {@code position}
     * @param result the return value of a procedure, or an encoded {@link ConditionalWriteResult}
     * @param isResultErased the group was deleted, or {@code erase-deleted} ran, before a resend fetched the result, so {@code result} is empty, whatever
     *     the write returned
     */
    record Committed(
            TransactionId transactionId, long position, long historyId, ByteString result, boolean isResultErased)
            implements CommitOutcome {
        public Committed(TransactionId transactionId, long position, long historyId, ByteString result) {
            this(transactionId, position, historyId, result, /* isResultErased= */ false);
        }

        @Override
        public Committed requireCommitted() {
            return this;
        }

        /** Throws {@link IllegalStateException} if {@link #isResultErased}: an empty result would report a false condition. */
        public ConditionalWriteResult parseConditionalWriteResult() {
            if (isResultErased) {
                throw new IllegalStateException(
                        "Transaction " + transactionId + " committed, but the deletion of its group erased its result");
            }
            try {
                return ConditionalWriteResult.parseFrom(result);
            } catch (InvalidProtocolBufferException exception) {
                throw new IllegalStateException("The result is not that of a conditional write", exception);
            }
        }
    }

    /**
     * The write is not applied, and never will be unless the caller sends it again. With {@code TRANSACTION_UNDONE}, its
     * messages may have been applied.
     *
     * @param position with {@code STALE_POSITION}, the group's latest position
     * @param historyId the history id of {@code position}
     */
    record Refused(TransactionId transactionId, RequestError error, long position, long historyId)
            implements CommitOutcome {
        @Override
        public Committed requireCommitted() {
            throw new KopraException(error);
        }
    }

    /**
     * The write may have taken effect, or may still. {@link KopraClient#resolveCommit} decides it, and so does
     * committing the same request with {@code transactionId}; repeating it with a new id can apply it twice.
     *
     * @param error why the client could not resolve it
     */
    record Unknown(TransactionId transactionId, RequestError error) implements CommitOutcome {
        @Override
        public Committed requireCommitted() {
            throw new KopraException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "Transaction " + transactionId + " may have committed: " + error.getMessage());
        }
    }
}
