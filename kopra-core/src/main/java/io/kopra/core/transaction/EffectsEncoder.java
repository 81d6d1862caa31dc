package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Row;
import io.kopra.core.proto.Effects;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects mutations and encodes them as {@link Effects}. It adds a row space's byte to a key as it writes that. */
final class EffectsEncoder {
    /** Further mutations are encoded early, so that no garbage collection finds many alive. */
    private static final int MAX_PENDING_MUTATIONS = 1_000;

    /** Every field number is below 16. */
    private static final int TAG_BYTES = 1;

    /**
     * A mutation, whose {@code value} is the end of a range and empty for a delete.
     *
     * @param space null if {@code key} is a stored key
     */
    private record PendingMutation(
            int kindFieldNumber, @Nullable RowSpace space, ByteString key, ByteString value) {
        int getKeyBytes() {
            return key.size() + (space == null ? 0 : 1);
        }

        /** Returns the length of the mutation's only field. */
        int getContentBytes() {
            return kindFieldNumber == Mutation.DELETE_FIELD_NUMBER
                    ? getKeyBytes()
                    : measureOptionalField(getKeyBytes()) + measureOptionalField(value.size());
        }
    }

    private final List<PendingMutation> mutations = new ArrayList<>();
    private int pendingBytes;
    private ByteString earlierEffects = ByteString.EMPTY;

    /** Adds {@code mutation}, whose keys are in {@code space}, or are stored keys if that is null. */
    void addMutation(@Nullable RowSpace space, Mutation mutation) {
        if (mutations.size() == MAX_PENDING_MUTATIONS) {
            earlierEffects = earlierEffects.concat(encodePendingMutations());
            mutations.clear();
            pendingBytes = 0;
        }
        PendingMutation pending = switch (mutation.getKindCase()) {
            case PUT ->
                new PendingMutation(
                        Mutation.PUT_FIELD_NUMBER,
                        space,
                        mutation.getPut().getKey(),
                        mutation.getPut().getValue());
            case DELETE ->
                new PendingMutation(Mutation.DELETE_FIELD_NUMBER, space, mutation.getDelete(), ByteString.EMPTY);
            case DELETE_RANGE -> {
                KeyRange range =
                        space == null ? mutation.getDeleteRange() : space.encodeRange(mutation.getDeleteRange());
                yield new PendingMutation(Mutation.DELETE_RANGE_FIELD_NUMBER, null, range.getStart(), range.getEnd());
            }
            case KIND_NOT_SET -> throw new IllegalArgumentException("mutation has no kind");
        };
        mutations.add(pending);
        pendingBytes += measureField(measureField(pending.getContentBytes()));
    }

    boolean isEmpty() {
        return mutations.isEmpty();
    }

    /** Returns the encoding of all mutations, in one array. */
    ByteString encodeEffects() {
        ByteString effects = encodePendingMutations();
        return earlierEffects.isEmpty()
                ? effects
                : UnsafeByteOperations.unsafeWrap(earlierEffects.concat(effects).toByteArray());
    }

    private ByteString encodePendingMutations() {
        byte[] bytes = new byte[pendingBytes];
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        try {
            for (PendingMutation mutation : mutations) {
                writeMutation(mutation, output);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        output.checkNoSpaceLeft();
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** The fields of a {@link KeyRange} have the numbers of those of a {@link Row}. */
    private static void writeMutation(PendingMutation mutation, CodedOutputStream output) throws IOException {
        int contentBytes = mutation.getContentBytes();
        startField(Effects.MUTATIONS_FIELD_NUMBER, measureField(contentBytes), output);
        startField(mutation.kindFieldNumber(), contentBytes, output);
        if (mutation.kindFieldNumber() != Mutation.DELETE_FIELD_NUMBER && mutation.getKeyBytes() > 0) {
            startField(Row.KEY_FIELD_NUMBER, mutation.getKeyBytes(), output);
        }
        if (mutation.space() != null) {
            output.writeRawByte(mutation.space().getPrefixByte());
        }
        output.writeRawBytes(mutation.key());
        if (!mutation.value().isEmpty()) {
            output.writeBytes(Row.VALUE_FIELD_NUMBER, mutation.value());
        }
    }

    private static void startField(int fieldNumber, int byteCount, CodedOutputStream output) throws IOException {
        output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        output.writeUInt32NoTag(byteCount);
    }

    private static int measureField(int byteCount) {
        return TAG_BYTES + CodedOutputStream.computeUInt32SizeNoTag(byteCount) + byteCount;
    }

    private static int measureOptionalField(int byteCount) {
        return byteCount == 0 ? 0 : measureField(byteCount);
    }
}
