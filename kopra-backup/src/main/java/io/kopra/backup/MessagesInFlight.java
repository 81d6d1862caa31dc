package io.kopra.backup;

import io.kopra.api.DeliveryMarks;
import io.kopra.api.DeliveryMarks.MessageId;
import io.kopra.api.Shards;
import io.kopra.api.proto.DeliveryMark;
import io.kopra.api.proto.ExportedMessage;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.StoredGroup;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.backup.storage.MemoryBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Joins the outboxes of a backup with the marks of their receivers, since an outbox also holds messages that were applied
 * and not yet removed. The heap holds one id for each (message, receiver) pair in an outbox.
 */
final class MessagesInFlight {
    private static final int MAX_CONCURRENT_GROUPS = 16;

    private record Channel(String senderGroupId, String receiverGroupId) {}

    private final Backup backup;
    private final MemoryBudget memoryBudget = new MemoryBudget(MemoryBudget.DEFAULT_BYTES);
    private final Map<Channel, List<MessageId>> messageIds = new ConcurrentHashMap<>();
    private final Map<String, Queue<DeliveryMark>> marksBySender = new ConcurrentHashMap<>();
    private final Set<String> absentReceiverIds = ConcurrentHashMap.newKeySet();
    private final LongAdder unappliedCount = new LongAdder();

    MessagesInFlight(Backup backup, TaskRunner runner, Consumer<String> progressPrinter) {
        this.backup = backup;
        Partitions.visitPartitions(
                "Scanning",
                backup.listPartitions(),
                runner,
                progressPrinter,
                partition -> backup.readIndex(partition.index()).getGroupsList().stream()
                        .filter(GroupEntry::getHasOutboxMessages)
                        .forEach(this::collectOutbox));
        // In shard order, each index is read once.
        List<String> receiverIds = messageIds.keySet().stream()
                .map(Channel::receiverGroupId)
                .distinct()
                .sorted(Comparator.comparingInt(
                        id -> Shards.computeShard(id, backup.getManifest().getShardCount())))
                .toList();
        ConcurrentTasks.runForEach(receiverIds, MAX_CONCURRENT_GROUPS, this::collectMarks);
    }

    /** Returns what the receivers of the sender's messages have applied. */
    List<DeliveryMark> getReceiverMarks(String senderGroupId) {
        Queue<DeliveryMark> marks = marksBySender.get(senderGroupId);
        return marks == null ? List.of() : List.copyOf(marks);
    }

    /** Returns whether a message is on its way to the group, which nobody had written at the cut. */
    boolean isAbsentReceiver(String groupId) {
        return absentReceiverIds.contains(groupId);
    }

    long getUnappliedCount() {
        return unappliedCount.sum();
    }

    private void collectOutbox(GroupEntry sender) {
        visitQueueChunks(sender, chunk -> {
            for (ExportedMessage message : chunk.getMessagesList()) {
                for (String receiverId : message.getUndelivered().getReceiverGroupIdsList()) {
                    messageIds
                            .computeIfAbsent(new Channel(sender.getGroupId(), receiverId), _ -> new ArrayList<>())
                            .add(DeliveryMarks.getMessageId(message));
                    unappliedCount.increment();
                }
            }
        });
    }

    private void collectMarks(String receiverId) {
        GroupEntry receiver = BackedUpGroups.findWrittenGroup(backup, receiverId);
        if (receiver == null) {
            absentReceiverIds.add(receiverId);
            return;
        }
        visitQueueChunks(receiver, chunk -> {
            for (DeliveryMark mark : chunk.getMarksList()) {
                List<MessageId> channelIds = messageIds.get(new Channel(mark.getGroupId(), receiverId));
                if (channelIds != null) {
                    marksBySender
                            .computeIfAbsent(mark.getGroupId(), _ -> new ConcurrentLinkedQueue<>())
                            .add(mark.toBuilder().setGroupId(receiverId).build());
                    int previousCount = channelIds.size();
                    channelIds.removeIf(id -> DeliveryMarks.coversMessage(mark, id));
                    unappliedCount.add(channelIds.size() - previousCount);
                }
            }
        });
    }

    /** A group's marks and messages precede its rows, except in a backup that was converted from format 1. */
    private void visitQueueChunks(GroupEntry group, Consumer<GroupChunk> visitor) {
        StoredGroup stored = new StoredGroup(backup.getRepository(), group);
        for (int index = 0; index < stored.getBatchCount(); index++) {
            int batchIndex = index;
            boolean isPastMessages =
                    memoryBudget.callWithReservation(StoredGroup.estimateHeapBytes(group), reservation -> {
                        GroupChunk chunk = stored.readBatch(batchIndex, reservation);
                        visitor.accept(chunk);
                        return chunk.hasStoredState() && chunk.getRowsCount() + chunk.getTransactionRowsCount() > 0;
                    });
            if (isPastMessages) {
                return;
            }
        }
    }
}
