package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;
import static java.util.Objects.requireNonNull;

import io.kopra.testkit.simulation.workload.Action;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/** Checks that each receiver consumes each message of a chosen entry once, in the order of its sender. */
final class QueueChecker {
    private record Delivery(String receiverGroupId, long actionId) {}

    private record Channel(String senderGroupId, String receiverGroupId) {}

    private final Map<Channel, Queue<Long>> pendingActionIds = new HashMap<>();
    private final SequencedMap<Delivery, Channel> pendingDeliveries = new LinkedHashMap<>();

    void enqueueMessages(String senderGroupId, Action sender) {
        for (Action.Send send : sender.sends()) {
            for (String receiverGroupId : send.receiverGroupIds()) {
                Channel channel = new Channel(senderGroupId, receiverGroupId);
                pendingActionIds
                        .computeIfAbsent(channel, _ -> new ArrayDeque<>())
                        .add(send.action().id());
                pendingDeliveries.put(
                        new Delivery(receiverGroupId, send.action().id()), channel);
            }
        }
    }

    /** Records that the receiver applied the message, or made it a dead letter. */
    void consumeMessage(String receiverGroupId, Action action) {
        Channel channel = pendingDeliveries.remove(new Delivery(receiverGroupId, action.id()));
        requireTrue(
                channel != null,
                "queue exactly once",
                "%s consumes action %d, which was consumed before or never sent",
                receiverGroupId,
                action.id());
        long expectedId = requireNonNull(pendingActionIds.get(channel)).remove();
        requireTrue(
                expectedId == action.id(),
                "queue order",
                "%s delivers action %d before action %d",
                channel,
                action.id(),
                expectedId);
    }

    /** A deletion discards the group's pending messages to itself. Consuming one of them later is a violation. */
    void discardOwnMessages(String groupId) {
        Channel channel = new Channel(groupId, groupId);
        pendingActionIds.remove(channel);
        pendingDeliveries.values().removeIf(channel::equals);
    }

    void checkDrained() {
        requireTrue(
                pendingDeliveries.isEmpty(),
                "queue exactly once",
                "%d messages were never consumed, the first is %s",
                pendingDeliveries.size(),
                pendingDeliveries.firstEntry());
    }
}
