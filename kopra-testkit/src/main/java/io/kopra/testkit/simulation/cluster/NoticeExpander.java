package io.kopra.testkit.simulation.cluster;

import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Frame;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.BatchNotice;
import io.kopra.core.wire.FieldWriter;
import io.kopra.core.wire.ReplicaMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Shows faults and checkers the message for each group that a {@link BatchNotice} stands for. */
public final class NoticeExpander {
    private record ProposalId(long batchId, int index) {}

    private record Proposal(String groupId, Ballot ballot, long position) {}

    private final Map<ProposalId, Proposal> proposals = new HashMap<>();

    /** Learns the batches from the accepts of a frame that is being sent. */
    void recordAccepts(Frame frame) {
        for (ReplicaMessage message : ReplicaMessage.decodeMessages(frame)) {
            if (message instanceof Accept accept && accept.batchId() != Accept.NO_BATCH) {
                proposals.put(
                        new ProposalId(accept.batchId(), accept.batchIndex()),
                        new Proposal(
                                accept.groupId(),
                                accept.ballot(),
                                accept.firstPosition() + accept.entries().size() - 1));
            }
        }
    }

    /** Returns the frame's group messages, with its notices expanded, in the order in which the receiver handles them. */
    public List<ReplicaMessage> listMessages(Frame frame) {
        List<ReplicaMessage> messages = new ArrayList<>();
        BatchNotice.decodeNotices(frame)
                .forEach(notice -> messages.addAll(expandNotice(notice).values()));
        messages.addAll(ReplicaMessage.decodeMessages(frame));
        return messages;
    }

    /** Returns {@code frame} without the matching group messages. A notice keeps its other proposals. */
    public Frame removeMessages(Frame frame, Predicate<ReplicaMessage> isRemoved) {
        FieldWriter output = new FieldWriter();
        for (BatchNotice notice : BatchNotice.decodeNotices(frame)) {
            long keptIndexes = 0;
            for (Map.Entry<Integer, ReplicaMessage> message :
                    expandNotice(notice).entrySet()) {
                keptIndexes |= isRemoved.test(message.getValue()) ? 0 : 1L << message.getKey();
            }
            if (keptIndexes != 0) {
                new BatchNotice(notice.batchId(), keptIndexes, notice.content()).writeTo(output);
            }
        }
        Frame.Builder result = frame.toBuilder().setBatchNotices(output.takeBytes());
        ReplicaMessage.decodeMessages(frame).stream()
                .filter(isRemoved.negate())
                .forEach(message -> message.writeTo(output));
        return result.setReplicaMessages(output.takeBytes()).build();
    }

    private Map<Integer, ReplicaMessage> expandNotice(BatchNotice notice) {
        Map<Integer, ReplicaMessage> messagesByIndex = new TreeMap<>();
        for (long rest = notice.indexes(); rest != 0; rest &= rest - 1) {
            int index = Long.numberOfTrailingZeros(rest);
            Proposal proposal = Objects.requireNonNull(proposals.get(new ProposalId(notice.batchId(), index)));
            messagesByIndex.put(
                    index, notice.expandNotice(index, proposal.groupId(), proposal.ballot(), proposal.position()));
        }
        return messagesByIndex;
    }
}
