package io.kopra.core.transaction;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.kopra.api.DeliveryMarks;
import io.kopra.api.Mutations;
import io.kopra.api.proto.ExportedMessage;
import io.kopra.api.proto.FiredTimer;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.EncodedQueueMessage;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.StoredTimer;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the unapplied call of a timer back into that timer, for a restore that omits the group's outbox. */
final class FiredTimers {
    /** Bounds the part of the outbox that one entry searches. */
    private static final int MAX_SEARCHED_BYTES = 8 << 20;

    private FiredTimers() {}

    /** Returns the timers whose calls are in the outbox before {@code entry}, with the receivers that may still apply each. */
    static SetMultimap<FiredTimer, String> findQueuedTimers(EntryBuilder entry) {
        SetMultimap<FiredTimer, String> receiverIdsByTimer = LinkedHashMultimap.create();
        ByteString startKey = RowSpace.OUTBOX_MESSAGES.encodeKey(ByteString.EMPTY);
        boolean hasMore = entry.getContext().state().getOutboxMessageCount() > 0;
        for (long byteCount = 0; hasMore && byteCount < MAX_SEARCHED_BYTES; ) {
            QueryResult page = ResultEraser.scanPage(RowSpace.OUTBOX_MESSAGES, startKey, entry);
            for (Row row : page.getRowsList()) {
                ByteString storedKey = RowSpace.OUTBOX_MESSAGES.encodeKey(row.getKey());
                EncodedExport message = EncodedExport.convertOutboxMessage(
                        Mutations.createRow(storedKey, row.getValue()),
                        groupId -> entry.readValue(
                                        RowSpace.OUTBOX_DELIVERIES,
                                        OutboxKeys.encodeDeliveryKey(groupId, OutboxKeys.decodeSequence(storedKey)))
                                != null);
                if (message.envelope().hasFiredTimer()) {
                    receiverIdsByTimer.putAll(
                            message.envelope().getFiredTimer(),
                            listUnappliedReceivers(message, entry.getContext().rows()::getValue));
                }
            }
            byteCount += page.getSerializedSize();
            hasMore = page.getHasMore();
            startKey = hasMore ? ResultEraser.encodeNextKey(RowSpace.OUTBOX_MESSAGES, page) : startKey;
        }
        return receiverIdsByTimer;
    }

    /** Returns null unless {@code message} is the call of a timer that some receiver may lack, and whose key is free in {@code rows}. */
    static @Nullable Row createTimerRow(EncodedExport message, GroupState state, CutRows rows) {
        ExportedMessage envelope = message.envelope();
        FiredTimer timer = envelope.getFiredTimer();
        if (!envelope.hasFiredTimer()
                || state.getIsDeleted()
                || (state.hasTimers()
                        && rows.containsKey(
                                TimerRows.getLiveRows(state).timerSpace().encodeKey(timer.getKey())))) {
            return null;
        }
        EncodedQueueMessage call = StoredMessages.parseMessage(EncodedQueueMessage.parser(), message.content());
        List<String> receiverIds = listUnappliedReceivers(message, rows::getValue);
        if (receiverIds.isEmpty()) {
            return null;
        }
        StoredTimer stored = StoredTimer.newBuilder()
                .setDueMillis(timer.getDueMillis())
                .setMessage(call.toBuilder()
                        .clearReceiverGroupIds()
                        .addAllReceiverGroupIds(timer.getHasDefaultReceiver() ? List.of() : receiverIds)
                        .build()
                        .toByteString())
                .setAuthority(Authority.newBuilder()
                        .setGroupPrefix(envelope.getGroupPrefix())
                        .setIsPrivileged(envelope.getIsPrivileged())
                        .setKeyId(envelope.getKeyId()))
                .build();
        return Mutations.createRow(timer.getKey(), stored.toByteString());
    }

    private static List<String> listUnappliedReceivers(
            EncodedExport message, Function<ByteString, @Nullable ByteString> readValue) {
        String senderId = message.envelope().getFiredTimer().getGroupId();
        return StoredMessages.parseMessage(EncodedQueueMessage.parser(), message.content())
                .getReceiverGroupIdsList()
                .stream()
                .filter(groupId -> !groupId.equals(senderId) || !isAppliedBySender(message.envelope(), readValue))
                .toList();
    }

    /** An applied message stays in the outbox until a cleanup. The second mark is that of a deletion. */
    private static boolean isAppliedBySender(
            ExportedMessage envelope, Function<ByteString, @Nullable ByteString> readValue) {
        String groupId = envelope.getFiredTimer().getGroupId();
        return Stream.of(
                        MarkRows.encodeKey(groupId, envelope.getShardGeneration(), envelope.getProposerId()),
                        MarkRows.encodeKey(groupId, 0, 0))
                .anyMatch(key -> {
                    ByteString value = readValue.apply(RowSpace.HIGH_WATER_MARKS.encodeKey(key));
                    return DeliveryMarks.coversMessage(
                            MarkRows.decodeMark(key, value), DeliveryMarks.getMessageId(envelope));
                });
    }
}
