package io.kopra.core.read;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Mutation;
import io.kopra.core.environment.CacheMissException;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.model.EffectsCursor;
import io.kopra.core.transaction.RowSpace;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One row space of a group's stored rows, under a few committed effects that the store may lack. */
final class OverlaidRows implements GroupRows {
    /** {@code value} is null for a delete. */
    @SuppressWarnings("ArrayRecordComponent") // Changes are never compared.
    private record Change(byte[] key, @Nullable ByteString value) {}

    private final GroupRows storedRows;
    private final NavigableMap<byte[], Change> changes = new TreeMap<>(Arrays::compareUnsigned);

    /** Throws {@link CacheMissException} if {@code effects}, which are oldest first, delete a range of {@code space}. */
    OverlaidRows(GroupRows storedRows, RowSpace space, List<ByteString> effects) {
        this.storedRows = storedRows;
        for (ByteString encodedEffects : effects) {
            for (EffectsCursor cursor = new EffectsCursor(encodedEffects); cursor.advanceMutation(); ) {
                addMutation(cursor, space);
            }
        }
    }

    private void addMutation(EffectsCursor cursor, RowSpace space) {
        ByteString key = cursor.getKey();
        if (cursor.getKind() == Mutation.KindCase.DELETE_RANGE) {
            if (getFirstByte(key) <= space.getPrefixByte()
                    && getFirstByte(cursor.getValue()) >= space.getPrefixByte()) {
                throw CacheMissException.INSTANCE;
            }
        } else if (space.containsKey(key)) {
            Change change =
                    new Change(key.toByteArray(), cursor.getKind() == Mutation.KindCase.PUT ? cursor.getValue() : null);
            changes.put(change.key(), change);
        }
    }

    private static int getFirstByte(ByteString key) {
        return key.isEmpty() ? 0 : Byte.toUnsignedInt(key.byteAt(0));
    }

    @Override
    public void readValue(byte[] key, ValueSink sink) {
        Change change = changes.get(key);
        if (change == null) {
            storedRows.readValue(key, sink);
        } else if (change.value() != null) {
            sink.acceptValue(
                    ByteBuffer.wrap(change.value().toByteArray()),
                    0,
                    change.value().size());
        }
    }

    @Override
    public void scanRows(byte[] start, byte[] end, boolean isReverse, RowSink sink) {
        NavigableMap<byte[], Change> scannedChanges = changes.subMap(start, true, end, false);
        Merger merger = new Merger(
                new ArrayDeque<>((isReverse ? scannedChanges.descendingMap() : scannedChanges).values()),
                isReverse,
                sink);
        storedRows.scanRows(start, end, isReverse, merger);
        merger.passRemainingChanges();
    }

    /** The stored rows belong to the caller. */
    @Override
    public void close() {}

    private static final class Merger implements RowSink {
        /** In the order of the scan. */
        private final Queue<Change> remainingChanges;

        private final int direction;
        private final RowSink sink;
        private boolean isStopped;

        Merger(Queue<Change> changes, boolean isReverse, RowSink sink) {
            this.remainingChanges = changes;
            this.direction = isReverse ? -1 : 1;
            this.sink = sink;
        }

        @Override
        public boolean acceptRow(ByteBuffer buffer, int keyOffset, int keyBytes, int valueOffset, int valueBytes) {
            boolean isReplaced = false;
            if (!remainingChanges.isEmpty()) {
                byte[] key = new byte[keyBytes];
                buffer.get(keyOffset, key);
                while (hasChange()
                        && direction
                                        * Arrays.compareUnsigned(
                                                remainingChanges.element().key(), key)
                                <= 0) {
                    isReplaced = Arrays.equals(remainingChanges.element().key(), key);
                    passChange(remainingChanges.remove());
                }
            }
            isStopped =
                    isStopped || (!isReplaced && !sink.acceptRow(buffer, keyOffset, keyBytes, valueOffset, valueBytes));
            return !isStopped;
        }

        void passRemainingChanges() {
            while (hasChange()) {
                passChange(remainingChanges.remove());
            }
        }

        private boolean hasChange() {
            return !isStopped && !remainingChanges.isEmpty();
        }

        private void passChange(Change change) {
            ByteString value = change.value();
            if (value != null) {
                int keyBytes = change.key().length;
                byte[] row = Arrays.copyOf(change.key(), keyBytes + value.size());
                value.copyTo(row, keyBytes);
                isStopped = !sink.acceptRow(ByteBuffer.wrap(row), 0, keyBytes, keyBytes, value.size());
            }
        }
    }
}
