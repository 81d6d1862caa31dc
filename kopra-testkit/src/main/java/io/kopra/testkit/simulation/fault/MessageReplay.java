package io.kopra.testkit.simulation.fault;

import io.kopra.core.proto.Frame;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.Route;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.Messages;
import io.kopra.testkit.simulation.cluster.NoticeExpander;
import io.kopra.testkit.simulation.cluster.Transmission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Repeats old group messages at the worst moment: when their receiver has just started a ballot or sent entries. A
 * random delay almost never holds a message until then.
 */
final class MessageReplay implements LinkRule {
    private static final int MAX_KEPT_MESSAGES = 32;

    private record Target(Machine receiver, String groupId) {}

    private record KeptMessage(Frame frame, ReplicaMessage message) {}

    private final Fault fault;
    private final NoticeExpander expander;
    private final Map<Target, List<KeptMessage>> keptMessages = new HashMap<>();
    private final double lossProbability;

    MessageReplay(Fault fault) {
        this.fault = fault;
        this.expander = fault.cluster.getNetwork().getExpander();
        this.lossProbability = fault.random.drawElement(List.of(0.0, 0.1, 0.3));
    }

    @Override
    public void applyRule(Transmission transmission) {
        Frame frame = transmission.getFrame();
        if (frame.getRoute() != Route.DIRECT) {
            return; // A relay sends a repeated frame on, which would start the next repetition.
        }
        for (ReplicaMessage message : expander.listMessages(frame)) {
            List<KeptMessage> kept = getKeptMessages(transmission.getReceiver(), message);
            if (kept.size() == MAX_KEPT_MESSAGES) {
                kept.removeFirst();
            }
            kept.add(new KeptMessage(frame, message));
            if (Messages.classifyMessage(message) == GroupMessage.KindCase.PREPARE
                    || (message instanceof Accept && fault.random.drawChance(0.02))) {
                replayMessages(transmission.getSender(), message);
            }
        }
        if (!frame.getReplicaMessages().isEmpty() && fault.random.drawChance(lossProbability)) {
            transmission.dropGroupMessages(_ -> true);
        }
    }

    private void replayMessages(Machine receiver, ReplicaMessage trigger) {
        long maxDelayNanos = 3 * fault.cluster.getSettings().latency().maxRoundTripNanos();
        for (KeptMessage kept : getKeptMessages(receiver, trigger)) {
            if (fault.random.drawChance(0.3)) {
                Frame frame = extractMessage(expander, kept.frame, kept.message);
                fault.scheduleAfter(fault.random.nextLong(maxDelayNanos), () -> receiver.deliverFrame(frame));
            }
        }
    }

    /** Keeps one copy. The answers to equal messages share a frame, so replaying all of them would multiply them each time. */
    static Frame extractMessage(NoticeExpander expander, Frame frame, ReplicaMessage message) {
        Set<ReplicaMessage> remainingMessages = new HashSet<>(Set.of(message));
        return expander.removeMessages(frame, other -> !remainingMessages.remove(other)).toBuilder()
                .clearNodeMessages()
                .build();
    }

    private List<KeptMessage> getKeptMessages(Machine receiver, ReplicaMessage message) {
        return keptMessages.computeIfAbsent(new Target(receiver, message.groupId()), _ -> new ArrayList<>());
    }
}
