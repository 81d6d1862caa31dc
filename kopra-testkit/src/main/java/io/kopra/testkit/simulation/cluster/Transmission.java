package io.kopra.testkit.simulation.cluster;

import com.google.common.collect.Iterables;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.wire.ReplicaMessage;
import java.util.List;
import java.util.function.Predicate;

/** One frame on its way into the network, which each {@link LinkRule} may alter. */
public final class Transmission {
    private final Machine sender;
    private final Machine receiver;
    private final NoticeExpander expander;
    private Frame frame;
    private int copyCount = 1;
    private long extraDelayNanos;

    Transmission(Machine sender, Machine receiver, NoticeExpander expander, Frame frame) {
        this.sender = sender;
        this.receiver = receiver;
        this.expander = expander;
        this.frame = frame;
    }

    public Machine getSender() {
        return sender;
    }

    public Machine getReceiver() {
        return receiver;
    }

    public Frame getFrame() {
        return frame;
    }

    public void replaceFrame(Frame newFrame) {
        frame = newFrame;
    }

    public void dropFrame() {
        copyCount = 0;
    }

    /** A transport never repeats a frame, and forwarded calls rely on that. All other messages must tolerate it. */
    public void duplicateFrame() {
        copyCount *= containsNodeMessage(NodeMessage.KindCase.FORWARDED_CALL) ? 1 : 2;
    }

    /** Holds the frame, so that later frames of its lane pass it. */
    public void delayFrame(long delayNanos) {
        extraDelayNanos += delayNanos;
    }

    /** Removes the matching messages, as if they had been in a lost frame of their own. */
    public void dropGroupMessages(Predicate<ReplicaMessage> isDropped) {
        frame = expander.removeMessages(frame, isDropped);
    }

    public void dropNodeMessages(NodeMessage.KindCase kind) {
        List<NodeMessage> keptMessages = frame.getNodeMessagesList().stream()
                .filter(message -> message.getKindCase() != kind)
                .toList();
        frame = frame.toBuilder()
                .clearNodeMessages()
                .addAllNodeMessages(keptMessages)
                .build();
    }

    public List<MembershipMessage> listMembershipMessages() {
        return frame.getNodeMessagesList().stream()
                .filter(NodeMessage::hasMembership)
                .map(NodeMessage::getMembership)
                .toList();
    }

    public void dropMembershipMessages(Predicate<MembershipMessage> isDropped) {
        frame = frame.toBuilder()
                .clearNodeMessages()
                .addAllNodeMessages(Iterables.filter(
                        frame.getNodeMessagesList(),
                        message -> !message.hasMembership() || !isDropped.test(message.getMembership())))
                .build();
    }

    public boolean containsGroupMessage(Enum<?> kind) {
        return expander.listMessages(frame).stream()
                .map(Messages::classifyMessage)
                .anyMatch(kind::equals);
    }

    public boolean containsNodeMessage(NodeMessage.KindCase kind) {
        return frame.getNodeMessagesList().stream().anyMatch(message -> message.getKindCase() == kind);
    }

    int getCopyCount() {
        return copyCount;
    }

    long getExtraDelayNanos() {
        return extraDelayNanos;
    }
}
