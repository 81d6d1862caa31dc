package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Writes;
import io.kopra.api.table.IndexMaintenance;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.StoredTimer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The global indexes' part of a group's restore or deletion. It follows the timers of {@link IndexMaintenance}, each with only the
 * permissions that both its scheduler and the caller have (journal/bugs/global_index_misses_rows_after_restore.md).
 */
final class GlobalIndexes {
    private static final int MAX_INDEXES = 256;
    private static final int MAX_MESSAGE_BYTES = Limits.MAX_TRANSACTION_BYTES / 2;

    private record MaintenanceCall(ProcedureCall call, Authority authority) {}

    private GlobalIndexes() {}

    /** Starts the rebuild of each index of the staged rows. No read of {@code entry} shows {@code chunkTimers}. */
    static void enqueueRebuilds(
            Map<ByteString, StoredTimer> chunkTimers, String groupId, Authority callerAuthority, EntryBuilder entry) {
        Map<ByteString, StoredTimer> timers = new LinkedHashMap<>();
        // A first chunk discards the staged timers of an earlier restore, but its reads still show them.
        if (entry.getState().getStagingStartPosition() != entry.getPosition()) {
            timers.putAll(readTimers(TimerRows.getStagingRows(entry.getContext().state()), entry));
        }
        timers.putAll(chunkTimers);
        int messageIndex = 0;
        for (MaintenanceCall rebuild : selectCalls(timers, groupId, callerAuthority, entry)) {
            QueueMessage message = QueueMessage.newBuilder()
                    .addReceiverGroupIds(groupId)
                    .setProcedureCall(rebuild.call())
                    .build();
            Outbox.enqueueMessage(message, messageIndex++, rebuild.authority(), entry);
        }
    }

    /** Enqueues the deletes of the entries of the rows that {@code entry} started from. It never refuses the deletion. */
    static void enqueueDeletes(String groupId, Authority callerAuthority, EntryBuilder entry) {
        if (!entry.getContext().state().hasTimers()) {
            return;
        }
        Map<ByteString, StoredTimer> timers =
                readTimers(TimerRows.getLiveRows(entry.getContext().state()), entry);
        int messageCount = 0;
        long byteCount = 0;
        for (MaintenanceCall deletion : selectCalls(timers, groupId, callerAuthority, entry)) {
            Writes writes = computeDeletes(deletion, groupId, entry);
            byteCount += writes.getSerializedSize();
            if (byteCount > MAX_MESSAGE_BYTES || messageCount + writes.getMessagesCount() > Limits.MAX_MESSAGES) {
                return;
            }
            entry.reserveBytes(writes.getSerializedSize());
            for (QueueMessage message : writes.getMessagesList()) {
                Outbox.enqueueMessage(message, messageCount++, deletion.authority(), entry);
            }
        }
    }

    /** Returns no writes if the definition or a row is malformed, a limit is exceeded, or an index group is forbidden. */
    private static Writes computeDeletes(MaintenanceCall deletion, String groupId, EntryBuilder entry) {
        try {
            Writes writes = ProcedureRunner.executeProcedure(
                            IndexMaintenance.DELETE_ENTRIES,
                            deletion.call(),
                            groupId,
                            entry.getContext().getReadVersion(),
                            entry.getUserRows(),
                            entry.getTimers(),
                            entry.getContext().action().control())
                    .writes();
            writes.getMessagesList().forEach(message -> Authorities.checkReceivers(message, deletion.authority()));
            return writes;
        } catch (KopraException refusal) {
            return Writes.getDefaultInstance();
        }
    }

    private static Map<ByteString, StoredTimer> readTimers(TimerRows layout, EntryBuilder entry) {
        Scan scan = Scan.newBuilder()
                .setRange(IndexMaintenance.TIMER_KEY_PREFIX.getPrefixRange())
                .setLimit(MAX_INDEXES)
                .build();
        Map<ByteString, StoredTimer> timers = new LinkedHashMap<>();
        new RowSpaceReader(layout.timerSpace(), entry.getContext().rows())
                .scanRows(scan)
                .getRowsList()
                .forEach(row ->
                        timers.put(row.getKey(), StoredMessages.parseMessage(StoredTimer.parser(), row.getValue())));
        return timers;
    }

    private static List<MaintenanceCall> selectCalls(
            Map<ByteString, StoredTimer> timers, String groupId, Authority callerAuthority, EntryBuilder entry) {
        List<MaintenanceCall> calls = new ArrayList<>();
        timers.forEach((timerKey, timer) -> {
            if (entry.storesVersion3Fields()
                    && calls.size() < MAX_INDEXES
                    && IndexMaintenance.isMaintenanceTimer(timerKey)
                    && Authorities.hasAccess(timer.getAuthority(), groupId)) {
                ProcedureCall call = TimerRows.parseMessage(timer).getProcedureCall();
                if (call.getName().equals(IndexMaintenance.REBUILD.getName())) {
                    calls.add(new MaintenanceCall(
                            call, Authorities.intersectAuthorities(callerAuthority, timer.getAuthority(), groupId)));
                }
            }
        });
        return calls;
    }
}
