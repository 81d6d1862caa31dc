package io.kopra.cli.backup;

import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.proto.ImportRows;
import io.kopra.api.proto.Row;
import io.kopra.core.proto.BackupChunk;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.proto.OutboxMessage;
import io.kopra.core.transaction.OutboxKeys;
import io.kopra.core.transaction.RowSpace;
import io.kopra.core.transaction.StoredMessages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the messages that are in a sender's outbox in a backup, and whose effect is not in the receiver's rows in that
 * backup. Every chunk must pass through {@link #collectDeliveries}, and then every chunk through {@link #collectMarks}.
 * The heap holds one entry for each undelivered (message, receiver) pair.
 */
final class PendingMessages {
    private record Pair(String senderGroupId, String receiverGroupId) {}

    private record PendingDelivery(Pair pair, MessageSequence sequence) {}

    private final Set<PendingDelivery> deliveries = new HashSet<>();
    private final Map<Pair, MessageSequence> highWaterMarks = new HashMap<>();

    void collectDeliveries(BackupChunk chunk) {
        for (Row row : chunk.getInternalRowsList()) {
            if (RowSpace.OUTBOX_DELIVERIES.containsKey(row.getKey())) {
                ByteString key = RowSpace.decodeKey(row.getKey());
                Pair pair = new Pair(chunk.getGroupId(), OutboxKeys.decodeReceiver(key));
                deliveries.add(new PendingDelivery(pair, OutboxKeys.decodeSequence(key)));
                highWaterMarks.put(pair, OutboxKeys.NO_SEQUENCE);
            }
        }
    }

    void collectMarks(BackupChunk chunk) {
        for (Row row : chunk.getInternalRowsList()) {
            if (RowSpace.HIGH_WATER_MARKS.containsKey(row.getKey())) {
                Pair pair = new Pair(RowSpace.decodeKey(row.getKey()).toStringUtf8(), chunk.getGroupId());
                highWaterMarks.replace(pair, OutboxKeys.decodeSequence(row.getValue()));
            }
        }
    }

    /** Returns the requests that import the chunk's pending messages and dead letters, in order. */
    List<ImportRows> createImports(BackupChunk chunk) {
        List<ImportRows.Builder> imports = new ArrayList<>();
        int batchWeight = 0;
        for (Row row : chunk.getInternalRowsList()) {
            int rowWeight = 1;
            if (RowSpace.OUTBOX_MESSAGES.containsKey(row.getKey())) {
                OutboxMessage message = retainPendingReceivers(chunk.getGroupId(), row);
                rowWeight = message.getMessage().getReceiverGroupIdsCount();
                row = Mutations.createRow(row.getKey(), message.toByteString());
            } else if (!RowSpace.DEAD_LETTERS.containsKey(row.getKey())) {
                rowWeight = 0;
            }
            if (rowWeight == 0) {
                continue;
            }
            if (imports.isEmpty() || batchWeight + rowWeight > Limits.MAX_MESSAGES) {
                imports.add(ImportRows.newBuilder());
                batchWeight = 0;
            }
            imports.getLast().addRows(row);
            batchWeight += rowWeight;
        }
        return imports.stream().map(ImportRows.Builder::build).toList();
    }

    long countPendingDeliveries() {
        return deliveries.stream().filter(this::isPending).count();
    }

    private OutboxMessage retainPendingReceivers(String senderGroupId, Row row) {
        MessageSequence sequence = OutboxKeys.decodeSequence(row.getKey());
        OutboxMessage.Builder message = StoredMessages.parseMessage(OutboxMessage.parser(), row.getValue()).toBuilder();
        List<String> pendingReceivers = message.getMessage().getReceiverGroupIdsList().stream()
                .filter(receiver -> isPending(new PendingDelivery(new Pair(senderGroupId, receiver), sequence)))
                .toList();
        message.getMessageBuilder().clearReceiverGroupIds().addAllReceiverGroupIds(pendingReceivers);
        return message.build();
    }

    private boolean isPending(PendingDelivery delivery) {
        return deliveries.contains(delivery)
                && OutboxKeys.isBefore(
                        highWaterMarks.getOrDefault(delivery.pair(), OutboxKeys.NO_SEQUENCE), delivery.sequence());
    }
}
