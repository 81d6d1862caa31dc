package io.kopra.bench.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.KeyRanges;
import io.kopra.api.Limits;
import io.kopra.api.proto.Mutation;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.Storage;
import io.kopra.core.environment.StorageBatch;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Effects;
import io.kopra.core.wire.RecordCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Storage on the heap. Batches are applied only between a node's iterations, so the live tables serve as snapshots. */
final class MemoryStorage implements Storage, StoreSnapshot {
    private record Submission(StorageBatch batch, Runnable onSynced, Runnable onWritten) {}

    private final Map<Table, NavigableMap<ByteString, ByteString>> tables = new EnumMap<>(Table.class);
    private final Map<ByteString, NavigableMap<ByteString, ByteString>> rowsByGroup = new HashMap<>();
    private final List<Submission> submissions = new ArrayList<>();
    private final LongConsumer onRecordCount;
    private final ByteBuffer rowBuffer = ByteBuffer.allocate(2 * Limits.MAX_VALUE_BYTES);

    MemoryStorage(LongConsumer onRecordCount) {
        this.onRecordCount = onRecordCount;
    }

    @Override
    public long replayWal(BatchReplayer replayer) {
        return 0;
    }

    @Override
    public void submitBatch(StorageBatch batch, Runnable onSynced, Runnable onWritten) {

        submissions.add(new Submission(batch, onSynced, onWritten));
    }

    /** Applies the submitted batches, and passes their callbacks to {@code eventQueue}. */
    void applyBatches(Consumer<Runnable> eventQueue) {
        for (Submission submission : submissions) {
            onRecordCount.accept(
                    RecordCodec.readRecords(submission.batch().records()).size());
            submission.batch().writes().forEach(this::applyWrite);
            eventQueue.accept(submission.onSynced());
            eventQueue.accept(submission.onWritten());
        }
        submissions.clear();
    }

    private void applyWrite(StoreWrite write) {
        switch (write) {
            case StoreWrite.Put put -> getTable(put.table()).put(put.key(), put.value());
            case StoreWrite.Delete delete -> getTable(delete.table()).remove(delete.key());
            case StoreWrite.DeleteRange range ->
                getTable(range.table()).subMap(range.start(), range.end()).clear();
            case StoreWrite.ApplyEffects(ByteString groupKey, ByteString effects) ->
                StoredMessages.parseMessage(Effects.parser(), effects)
                        .getMutationsList()
                        .forEach(mutation -> applyMutation(getRows(groupKey), mutation));
        }
    }

    private static void applyMutation(NavigableMap<ByteString, ByteString> rows, Mutation mutation) {
        if (mutation.hasPut()) {
            rows.put(mutation.getPut().getKey(), mutation.getPut().getValue());
        } else if (mutation.hasDelete()) {
            rows.remove(mutation.getDelete());
        } else {
            rows.subMap(
                            mutation.getDeleteRange().getStart(),
                            mutation.getDeleteRange().getEnd())
                    .clear();
        }
    }

    private NavigableMap<ByteString, ByteString> getTable(Table table) {
        return tables.computeIfAbsent(table, _ -> new TreeMap<>(KeyRanges.KEY_ORDER));
    }

    private NavigableMap<ByteString, ByteString> getRows(ByteString groupKey) {
        return rowsByGroup.computeIfAbsent(groupKey, _ -> new TreeMap<>(KeyRanges.KEY_ORDER));
    }

    @Override
    public @Nullable ByteString getValue(Table table, ByteString key) {
        return getTable(table).get(key);
    }

    @Override
    public GroupRows openGroup(byte[] groupKey, ReadMode mode) {
        return new MapRows(getRows(UnsafeByteOperations.unsafeWrap(groupKey)), rowBuffer);
    }

    @Override
    public void scanRange(Table table, ByteString start, ByteString end, boolean isReverse, RowVisitor visitor) {
        visitRows(getTable(table).subMap(start, true, end, false), isReverse, visitor);
    }

    private record MapRows(NavigableMap<ByteString, ByteString> rows, ByteBuffer rowBuffer) implements GroupRows {
        @Override
        public void readValue(byte[] key, ValueSink sink) {
            ByteString value = rows.get(UnsafeByteOperations.unsafeWrap(key));
            if (value != null) {
                value.copyTo(rowBuffer.clear());
                sink.acceptValue(rowBuffer, 0, value.size());
            }
        }

        @Override
        public void scanRows(byte[] start, byte[] end, boolean isReverse, RowSink sink) {
            visitRows(
                    rows.subMap(
                            UnsafeByteOperations.unsafeWrap(start), true, UnsafeByteOperations.unsafeWrap(end), false),
                    isReverse,
                    (key, value) -> {
                        key.copyTo(rowBuffer.clear());
                        value.copyTo(rowBuffer);
                        return sink.acceptRow(rowBuffer, 0, key.size(), key.size(), value.size());
                    });
        }

        @Override
        public void close() {}
    }

    private static void visitRows(NavigableMap<ByteString, ByteString> rows, boolean isReverse, RowVisitor visitor) {
        for (var row : (isReverse ? rows.descendingMap() : rows).entrySet()) {
            if (!visitor.visitRow(row.getKey(), row.getValue())) {
                return;
            }
        }
    }

    @Override
    public StoreSnapshot acquireSnapshot() {
        return this;
    }

    @Override
    public boolean isDiskFull() {
        return false;
    }

    @Override
    public void close() {}
}
