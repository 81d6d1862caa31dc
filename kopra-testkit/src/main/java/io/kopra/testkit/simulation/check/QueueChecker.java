package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.kopra.testkit.simulation.cluster.Violation;
import io.kopra.testkit.simulation.workload.Action;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each receiver consumes each message of a chosen entry once, in the order of its sender. A message of a lost
 * entry may be consumed once or never. If its sending action runs again after the loss, that is a second message,
 * with another {@link MessageOrigin}.
 */
final class QueueChecker {
    private record ReceivedAction(String receiverGroupId, long actionId) {}

    private record Delivery(String receiverGroupId, long actionId, MessageOrigin origin) {}

    private record Channel(String senderGroupId, String receiverGroupId) {}

    /** {@code predecessor} is the channel's previous message in the history of {@code node}. */
    private static final class Message {
        final Channel channel;
        final Delivery delivery;
        final Event sending;
        final @Nullable Message predecessor;

        Message(Channel channel, Delivery delivery, Event sending, @Nullable Message predecessor) {
            this.channel = channel;
            this.delivery = delivery;
            this.sending = sending;
            this.predecessor = predecessor;
        }
    }

    /** {@code sequence} orders the events of all groups. */
    private record Event(HistoryNode node, long sequence) {}

    private final ListMultimap<Channel, Message> messagesByChannel = ArrayListMultimap.create();
    private final ListMultimap<Delivery, Message> messagesByDelivery =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();
    private final ListMultimap<ReceivedAction, Message> messagesByAction = ArrayListMultimap.create();
    private final ListMultimap<Delivery, Event> consumptions = ArrayListMultimap.create();
    private final Set<String> deletedGroupIds = new HashSet<>();
    private long lastSequence;

    void enqueueMessages(String senderGroupId, HistoryNode node, Action sender) {
        for (Action.Send send : sender.sends()) {
            enqueueMessage(
                    senderGroupId, node, send.receiverGroupIds(), send.action().id());
        }
    }

    void enqueueMessage(String senderGroupId, HistoryNode node, List<String> receiverGroupIds, long actionId) {
        MessageOrigin origin = MessageOrigin.decodeSentOrigin(node);
        for (String receiverGroupId : receiverGroupIds) {
            Channel channel = new Channel(senderGroupId, receiverGroupId);
            Delivery delivery = new Delivery(receiverGroupId, actionId, origin);
            Message message =
                    new Message(channel, delivery, new Event(node, ++lastSequence), findLastMessage(channel, node));
            messagesByChannel.put(channel, message);
            messagesByDelivery.put(delivery, message);
            messagesByAction.put(new ReceivedAction(receiverGroupId, actionId), message);
        }
    }

    /** Returns how many entries have sent the action to the receiver. It is above 1 only after a loss. */
    int countMessages(String receiverGroupId, long actionId) {
        return messagesByAction
                .get(new ReceivedAction(receiverGroupId, actionId))
                .size();
    }

    /** Records that the receiver's {@code node} applied the message, or made it a dead letter. */
    void consumeMessage(String receiverGroupId, HistoryNode node, Action action) {
        Delivery delivery = new Delivery(receiverGroupId, action.id(), MessageOrigin.decodeConsumedOrigin(node));
        List<Message> messages = messagesByDelivery.get(delivery);
        requireTrue(
                canConsume(delivery, node),
                "queue exactly once",
                "%s consumes action %d, which was consumed before or never sent",
                receiverGroupId,
                action.id());
        if (messages.stream().allMatch(message -> isPending(message.predecessor))) {
            Message skipped = Objects.requireNonNull(messages.getLast().predecessor);
            throw new Violation(
                    "queue order",
                    "%s delivers action %d before action %d"
                            .formatted(skipped.channel, action.id(), skipped.delivery.actionId));
        }
        consumptions.put(delivery, new Event(node, ++lastSequence));
    }

    /** Returns whether any history has a deletion of the group. */
    boolean wasDeleted(String groupId) {
        return deletedGroupIds.contains(groupId);
    }

    /** A deletion discards the group's pending messages to itself. Consuming one of them later is a violation. */
    void discardOwnMessages(String groupId, HistoryNode node) {
        deletedGroupIds.add(groupId);
        Message message = findLastMessage(new Channel(groupId, groupId), node);
        for (; message != null; message = message.predecessor) {
            if (canConsume(message.delivery, node)) {
                consumptions.put(message.delivery, new Event(node, ++lastSequence));
            }
        }
    }

    /** Forgets what {@code node} sent and consumed, since its entry was never committed. */
    void revokeNode(HistoryNode node) {
        consumptions.values().removeIf(event -> event.node.equals(node));
        for (Message message : messagesByDelivery.values()) {
            requireTrue(
                    !message.sending.node.equals(node) || isPending(message),
                    "queue exactly once",
                    "%s consumed action %d, whose sending entry was never committed",
                    message.delivery.receiverGroupId,
                    message.delivery.actionId);
        }
        messagesByDelivery.values().removeIf(message -> message.sending.node.equals(node));
        messagesByAction.values().removeIf(message -> message.sending.node.equals(node));
        messagesByChannel.values().removeIf(message -> message.sending.node.equals(node));
    }

    /** Checks that every message of a durable entry has been consumed. */
    void checkDrained() {
        List<Message> pending = messagesByDelivery.values().stream()
                .filter(message -> message.sending.node.isDurable && isPending(message))
                .toList();
        if (!pending.isEmpty()) {
            Message first = pending.getFirst();
            throw new Violation(
                    "queue exactly once",
                    "%d messages were never consumed, the first is action %d from position %d in %s"
                            .formatted(
                                    pending.size(),
                                    first.delivery.actionId,
                                    first.sending.node.position,
                                    first.channel));
        }
    }

    /** Returns whether the history of {@code node} has consumed {@code delivery} less often than it was sent. */
    private boolean canConsume(Delivery delivery, HistoryNode node) {
        return consumptions.get(delivery).stream()
                        .filter(event -> event.node.isPrefixOf(node))
                        .count()
                < messagesByDelivery.get(delivery).size();
    }

    /** A consumption counts even if the receiver has lost it, because the sender has been told of it. */
    private boolean isPending(@Nullable Message message) {
        return message != null
                && consumptions.get(message.delivery).stream()
                        .noneMatch(event -> event.sequence > message.sending.sequence);
    }

    private @Nullable Message findLastMessage(Channel channel, HistoryNode senderNode) {
        return messagesByChannel.get(channel).reversed().stream()
                .filter(message -> message.sending.node.isPrefixOf(senderNode))
                .findFirst()
                .orElse(null);
    }
}
