package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.Mutations;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Row;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.GroupStateOrBuilder;
import java.util.stream.Stream;

/**
 * A part of a group's rows, named by the first byte of their stored keys. That byte is never 0xFF, so the range from
 * the empty key to 0xFF is the whole group. Every method takes keys without that byte, unless it says otherwise.
 */
public enum RowSpace {
    /** User rows, or the staged rows of a restore; see {@link #getUserSpace}. */
    USER(1),
    /** The space that a restore exchanges with {@link #USER}. */
    USER_ALTERNATE(2),
    /** From a transaction id to the {@code TransactionRecord} of its first execution. */
    TRANSACTION_IDS(3),
    /** From a message sequence to an {@code OutboxMessage}. */
    OUTBOX_MESSAGES(4),
    /** One row for each (receiver, message sequence) that is not known to be delivered. */
    OUTBOX_DELIVERIES(5),
    /** From the sequence of a message with several receivers to the number of its undelivered receivers. */
    OUTBOX_REFERENCE_COUNTS(6),
    /** From a sender and a generation to the messages that this group has applied; see {@link MarkRows}. */
    HIGH_WATER_MARKS(7),
    /** From the position and index that stored a refused message to a {@code StoredDeadLetter}. */
    DEAD_LETTERS(8),
    /** One row that describes the restore in progress, and its {@link StagedMessages}. */
    RESTORE(9),
    /** The transaction records of the backup that {@link #USER} was restored from, or is being staged from. */
    RESTORED_IDS(10),
    /** The same for {@link #USER_ALTERNATE}. */
    RESTORED_IDS_ALTERNATE(11),
    /** From a named transaction id to its {@code SentMessageMarker}. */
    SENT_MESSAGE_MARKERS(12),
    /** The timers that belong to {@link #USER}; see {@link TimerRows}. */
    TIMERS(13),
    /** The same for {@link #USER_ALTERNATE}. */
    TIMERS_ALTERNATE(14),
    /** One row for each (due time, key) of {@link #TIMERS} that is not suspended. */
    DUE_TIMES(15),
    /** The same for {@link #TIMERS_ALTERNATE}. */
    DUE_TIMES_ALTERNATE(16),
    /** From the key of each user row that holds a reference to a streamed value to that reference. */
    VALUE_REFERENCES(20),
    /** From the upload id of each of those references to its {@code ValueUsage}. */
    VALUE_USAGES(21),
    /** What rows were at the cut of a backup; see {@link CutRows}. */
    BEFORE_IMAGES(32);

    private final byte prefixByte;

    RowSpace(int prefixByte) {
        this.prefixByte = (byte) prefixByte;
    }

    /** Returns the space that holds the user rows of a group in {@code state}. */
    public static RowSpace getUserSpace(GroupState state) {
        return getUserSpace(state.getUsesAlternateRows());
    }

    public static RowSpace getUserSpace(boolean usesAlternateRows) {
        return usesAlternateRows ? USER_ALTERNATE : USER;
    }

    public byte getPrefixByte() {
        return prefixByte;
    }

    /** Returns the space in which a restore stages its rows. */
    public static RowSpace getStagingSpace(GroupState state) {
        return state.getUsesAlternateRows() ? USER : USER_ALTERNATE;
    }

    /** Returns the space that holds the transaction records of the group's last restore. */
    static RowSpace getRestoredIdSpace(GroupStateOrBuilder state) {
        return state.getUsesAlternateRows() ? RESTORED_IDS_ALTERNATE : RESTORED_IDS;
    }

    /** Returns the space in which a restore stages its transaction records. */
    static RowSpace getStagingIdSpace(GroupStateOrBuilder state) {
        return state.getUsesAlternateRows() ? RESTORED_IDS : RESTORED_IDS_ALTERNATE;
    }

    /** Returns whether {@code storedKey} is that of a transaction record, and not of a staged one. */
    public static boolean isTransactionKey(ByteString storedKey, GroupState state) {
        return TRANSACTION_IDS.containsKey(storedKey)
                || getRestoredIdSpace(state).containsKey(storedKey);
    }

    /** Returns whether {@code storedMutation} changes a space that requires cluster version 2. */
    public static boolean isTimerMutation(Mutation storedMutation) {
        return Stream.of(TIMERS, TIMERS_ALTERNATE, DUE_TIMES, DUE_TIMES_ALTERNATE)
                .anyMatch(space -> space.containsMutation(storedMutation));
    }

    /** Returns {@code storedKey} without the byte that names its space. */
    public static ByteString decodeKey(ByteString storedKey) {
        return storedKey.substring(1);
    }

    /** Returns the stored form of {@code key}. */
    public ByteString encodeKey(ByteString key) {
        byte[] storedKey = new byte[1 + key.size()];
        storedKey[0] = prefixByte;
        key.copyTo(storedKey, 1);
        return UnsafeByteOperations.unsafeWrap(storedKey);
    }

    /** Returns the stored form of {@code range}, which always has an end. */
    public KeyRange encodeRange(KeyRange range) {
        return KeyRange.newBuilder()
                .setStart(encodeKey(range.getStart()))
                .setEnd(
                        range.getEnd().isEmpty()
                                ? ByteString.copyFrom(new byte[] {(byte) (prefixByte + 1)})
                                : encodeKey(range.getEnd()))
                .build();
    }

    /** Returns the stored form of {@code mutation}. */
    public Mutation encodeMutation(Mutation mutation) {
        return switch (mutation.getKindCase()) {
            case PUT -> createPut(mutation.getPut().getKey(), mutation.getPut().getValue());
            case DELETE -> createDelete(mutation.getDelete());
            case DELETE_RANGE -> createRangeDelete(mutation.getDeleteRange());
            case KIND_NOT_SET -> throw new IllegalArgumentException("mutation has no kind");
        };
    }

    /** Returns whether {@code storedMutation} changes this space. */
    public boolean containsMutation(Mutation storedMutation) {
        ByteString storedKey = switch (storedMutation.getKindCase()) {
            case PUT -> storedMutation.getPut().getKey();
            case DELETE -> storedMutation.getDelete();
            case DELETE_RANGE -> storedMutation.getDeleteRange().getStart();
            case KIND_NOT_SET -> ByteString.EMPTY;
        };
        return containsKey(storedKey);
    }

    public boolean containsKey(ByteString storedKey) {
        return !storedKey.isEmpty() && storedKey.byteAt(0) == prefixByte;
    }

    /** The inverse of {@link #encodeMutation}. */
    public static Mutation decodeMutation(Mutation storedMutation) {
        Mutation.Builder mutation = Mutation.newBuilder();
        switch (storedMutation.getKindCase()) {
            case PUT -> mutation.setPut(decodeRow(storedMutation.getPut()));
            case DELETE -> mutation.setDelete(decodeKey(storedMutation.getDelete()));
            // The end of the space is one byte long, so it becomes the empty end.
            case DELETE_RANGE ->
                mutation.setDeleteRange(KeyRange.newBuilder()
                        .setStart(decodeKey(storedMutation.getDeleteRange().getStart()))
                        .setEnd(decodeKey(storedMutation.getDeleteRange().getEnd())));
            case KIND_NOT_SET -> throw new IllegalArgumentException("storedMutation has no kind");
        }
        return mutation.build();
    }

    public static Row decodeRow(Row storedRow) {
        return Mutations.createRow(decodeKey(storedRow.getKey()), storedRow.getValue());
    }

    public Mutation createPut(ByteString key, ByteString value) {
        return Mutations.createPut(encodeKey(key), value);
    }

    public Mutation createDelete(ByteString key) {
        return Mutations.createDelete(encodeKey(key));
    }

    public Mutation createRangeDelete(KeyRange range) {
        return Mutations.createDeleteRange(encodeRange(range));
    }
}
