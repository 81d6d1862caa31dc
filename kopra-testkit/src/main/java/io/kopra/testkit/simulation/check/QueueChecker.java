package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;
import static java.util.Objects.requireNonNull;

import io.kopra.testkit.simulation.workload.Action;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Checks that each receiver consumes each message of a chosen entry once, in the order of its sender. Each mutator
 * returns its undo action. One group's undo actions must run in reverse order.
 */
final class QueueChecker {
    private record Delivery(String receiverGroupId, long actionId) {}

    private record Channel(String senderGroupId, String receiverGroupId) {}

    private final Map<Channel, Deque<Long>> pendingActionIds = new HashMap<>();
    private final SequencedMap<Delivery, Channel> pendingDeliveries = new LinkedHashMap<>();

    Runnable enqueueMessages(String senderGroupId, Action sender) {
        List<Delivery> deliveries = new ArrayList<>();
        for (Action.Send send : sender.sends()) {
            for (String receiverGroupId : send.receiverGroupIds()) {
                Channel channel = new Channel(senderGroupId, receiverGroupId);
                pendingActionIds
                        .computeIfAbsent(channel, _ -> new ArrayDeque<>())
                        .add(send.action().id());
                Delivery delivery = new Delivery(receiverGroupId, send.action().id());
                pendingDeliveries.put(delivery, channel);
                deliveries.add(delivery);
            }
        }
        return () -> deliveries.forEach(this::revokeDelivery);
    }

    private void revokeDelivery(Delivery delivery) {
        Channel channel = pendingDeliveries.remove(delivery);
        requireTrue(
                channel != null,
                "queue exactly once",
                "%s consumed action %d, whose sending entry was never committed",
                delivery.receiverGroupId,
                delivery.actionId);
        requireNonNull(pendingActionIds.get(channel)).removeLastOccurrence(delivery.actionId);
    }

    /** Records that the receiver applied the message, or made it a dead letter. */
    Runnable consumeMessage(String receiverGroupId, Action action) {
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
        return () -> restoreMessage(requireNonNull(channel), expectedId);
    }

    private void restoreMessage(Channel channel, long actionId) {
        pendingActionIds.computeIfAbsent(channel, _ -> new ArrayDeque<>()).addFirst(actionId);
        pendingDeliveries.putFirst(new Delivery(channel.receiverGroupId, actionId), channel);
    }

    /** A deletion discards the group's pending messages to itself. Consuming one of them later is a violation. */
    Runnable discardOwnMessages(String groupId) {
        Channel channel = new Channel(groupId, groupId);
        List<Long> discardedIds = List.copyOf(pendingActionIds.getOrDefault(channel, new ArrayDeque<>()));
        pendingActionIds.remove(channel);
        pendingDeliveries.values().removeIf(channel::equals);
        return () -> discardedIds.reversed().forEach(actionId -> restoreMessage(channel, actionId));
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
