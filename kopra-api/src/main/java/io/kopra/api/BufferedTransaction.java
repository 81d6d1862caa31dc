package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Timer;
import io.kopra.api.proto.TimerChange;
import io.kopra.api.proto.Writes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A transaction that reads from a {@link RowReader} and collects its writes in memory. */
public final class BufferedTransaction implements Transaction {
    private final String groupId;
    private final Supplier<ReadVersion> version;
    private final WriteBuffer buffer = new WriteBuffer();
    private final ScanCache scanCache;
    private final RowReader rows;
    private final List<QueueMessage> messages = new ArrayList<>();
    private final TimerBuffer timers;
    private long messageBytes;
    private long messageFieldCount;
    private long receiverCount;
    private @Nullable KopraException firstExceededLimit;

    /** For tests of procedures. The history id and the reset token are 0. */
    public BufferedTransaction(String groupId, long position, RowReader base) {
        this(groupId, () -> new ReadVersion(position, HistoryIds.NONE, 0), base);
    }

    /** For a group that has no timers. */
    public BufferedTransaction(String groupId, Supplier<ReadVersion> version, RowReader base) {
        this(groupId, version, base, TimerReader.NO_TIMERS);
    }

    /** {@code version} is a supplier because the first read of a remote reader determines it. */
    public BufferedTransaction(String groupId, Supplier<ReadVersion> version, RowReader base, TimerReader baseTimers) {
        this.timers = new TimerBuffer(baseTimers);
        this.groupId = groupId;
        this.version = version;
        this.scanCache = new ScanCache(base, buffer);
        this.rows = buffer.readThrough(scanCache);
    }

    @Override
    public String getGroupId() {
        return groupId;
    }

    @Override
    public long getPosition() {
        return version.get().position();
    }

    @Override
    public long getHistoryId() {
        return version.get().historyId();
    }

    @Override
    public long getResetToken() {
        return version.get().resetToken();
    }

    @Override
    public @Nullable ByteString getValue(Key key) {
        runValidation(() -> RequestValidator.validateKey(key.bytes()));
        return rows.getValue(key.bytes());
    }

    @Override
    public List<@Nullable ByteString> getValues(List<Key> keys) {
        List<ByteString> encodedKeys = new ArrayList<>(keys.size());
        for (Key key : keys) {
            runValidation(() -> RequestValidator.validateKey(key.bytes()));
            encodedKeys.add(key.bytes());
        }
        return rows.getValues(encodedKeys);
    }

    @Override
    public QueryResult scanPage(Scan scan) {
        runValidation(() -> RequestValidator.validateRange(scan.getRange()));
        return rows.scanRows(scan);
    }

    @Override
    public void putValue(Key key, ByteString value) {
        applyMutation(Mutations.createPut(key.bytes(), value));
    }

    @Override
    public void deleteRow(Key key) {
        applyMutation(Mutations.createDelete(key.bytes()));
    }

    @Override
    public void deleteRange(KeyRange range) {
        applyMutation(Mutations.createDeleteRange(range));
    }

    public void applyMutation(Mutation mutation) {
        runValidation(() -> RequestValidator.validateMutation(mutation));
        buffer.applyMutation(mutation);
        if (!mutation.hasPut()) {
            scanCache.enableCache();
        }
        runValidation(this::checkTotals);
    }

    @Override
    public void enqueueMessage(QueueMessage message) {
        runValidation(() -> RequestValidator.validateMessage(message));
        messages.add(message);
        messageBytes += message.getSerializedSize();
        messageFieldCount += EncodedFields.countFields(
                message.getConditionalWrite().toByteString(), ConditionalWrite.getDescriptor());
        receiverCount += message.getReceiverGroupIdsCount();
        runValidation(this::checkTotals);
    }

    @Override
    public @Nullable Timer getTimer(Key timerKey) {
        runValidation(() -> RequestValidator.validateTimerKey(timerKey.bytes()));
        return timers.getTimer(timerKey.bytes());
    }

    @Override
    public void scheduleMessage(Key timerKey, Instant dueTime, QueueMessage message) {
        applyTimerChange(TimerChanges.createSchedule(timerKey, dueTime, message));
    }

    @Override
    public boolean cancelCall(Key timerKey) {
        return applyTimerChange(TimerChanges.createCancel(timerKey));
    }

    @Override
    public boolean resumeCall(Key timerKey) {
        return applyTimerChange(TimerChanges.createResume(timerKey));
    }

    /** Returns whether {@code change} has an effect. */
    public boolean applyTimerChange(TimerChange change) {
        runValidation(() -> RequestValidator.validateTimerChange(change));
        boolean isChanged = timers.applyChange(change);
        runValidation(this::checkTotals);
        return isChanged;
    }

    public boolean hasWrites() {
        return !buffer.isEmpty() || !messages.isEmpty() || !timers.getChanges().isEmpty();
    }

    /** Returns roughly what the net writes take on the heap, if they share no value. */
    public long estimateWriteBytes() {
        return buffer.getByteCount()
                + (long) Limits.ROW_OVERHEAD_BYTES * buffer.getMutationCount()
                + messageBytes
                + timers.getByteCount()
                + 2L * Limits.ROW_OVERHEAD_BYTES * timers.getChanges().size()
                + EncodedFields.HEAP_BYTES_PER_FIELD * (messageFieldCount + timers.getFieldCount());
    }

    /** Returns the net writes. Throws if an argument or their totals were past a limit, also if the caller caught that before. */
    public Writes getWrites() {
        if (firstExceededLimit != null) {
            throw firstExceededLimit;
        }
        return Writes.newBuilder()
                .addAllMutations(buffer.getMutations())
                .addAllMessages(messages)
                .addAllTimerChanges(timers.getChanges())
                .build();
    }

    private void runValidation(Runnable validation) {
        try {
            validation.run();
        } catch (KopraException exception) {
            if (firstExceededLimit == null && exception.getCode() == ErrorCode.LIMIT_EXCEEDED) {
                firstExceededLimit = exception;
            }
            throw exception;
        }
    }

    private void checkTotals() {
        Limits.checkLimit(
                "The field count of the queued conditional writes",
                messageFieldCount + timers.getFieldCount(),
                Limits.MAX_FIELDS);
        RequestValidator.checkTotals(
                buffer.getMutationCount(),
                receiverCount + timers.getMessageCount(),
                buffer.getByteCount() + messageBytes + timers.getByteCount());
    }
}
