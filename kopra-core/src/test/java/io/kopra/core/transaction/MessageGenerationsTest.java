package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.DeliveryMarks;
import io.kopra.api.ReadVersion;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.ExportedMessage;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.proto.OutboxCleanup;
import io.kopra.core.proto.OutboxMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MessageGenerationsTest {
    private static final String SENDER_ID = "sender";

    private final List<String> appliedArguments = new ArrayList<>();
    private final TestGroup sender = new TestGroup();
    private final TestGroup receiver = new TestGroup((_, argument) -> {
        appliedArguments.add(argument.toStringUtf8());
        return argument;
    });

    @Test
    void messageWaitsForItsPredecessorOfAnEarlierGeneration() {
        Call first = createDelivery(SENDER_ID, enqueueMessage(sender, 7), "first");
        Call.Builder second = createDelivery(SENDER_ID, enqueueMessage(sender, 5), "second").toBuilder();
        second.getDeliveryBuilder().setPredecessor(first.getDelivery().getSequence());

        assertThat(receiver.submitCall(second.build()).getError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        List.of(first, second.build(), first, second.build()).forEach(receiver::submitCall);

        assertThat(appliedArguments).containsExactly("first", "second");
    }

    @Test
    void appliesTheMessagesOfManyProposersOnceInAnyOrder() {
        MessageSequence sequence = enqueueMessage(sender, 7);
        List<Integer> proposerIds = List.of(2, 3, 4, 5, 6, 7, 8, 1);
        for (int attempt = 0; attempt < 2; attempt++) {
            for (int proposerId : proposerIds) {
                receiver.submitCall(createDelivery(
                        SENDER_ID,
                        sequence.toBuilder()
                                .setPosition(proposerId)
                                .setProposerId(proposerId)
                                .build(),
                        String.valueOf(proposerId)));
            }
        }

        assertThat(appliedArguments).map(Integer::valueOf).isEqualTo(proposerIds);
    }

    @Test
    void cleanupTakesNoPosition() {
        MessageSequence sequence = enqueueMessage(sender, 7);
        ReadVersion version = sender.createContext().getReadVersion();

        submitReceipt(sequence);

        assertThat(sender.state.getOutboxMessageCount()).isZero();
        assertThat(sender.createContext().getReadVersion()).isEqualTo(version);
    }

    @Test
    void receiptOfALostHistoryRemovesNoMessage() {
        MessageSequence sequence = enqueueMessage(sender, 7);

        submitReceipt(sequence.toBuilder().setShardGeneration(5).build());
        submitReceipt(
                sequence.toBuilder().setProposerId(sequence.getProposerId() + 1).build());
        assertThat(sender.state.getOutboxMessageCount()).isOne();

        submitReceipt(sequence);
        assertThat(sender.state.getOutboxMessageCount()).isZero();
    }

    @Test
    void deletionDiscardsOwnMessagesOfAllGenerations() {
        List<MessageSequence> sequences =
                List.of(enqueueMessage(receiver, 0), enqueueMessage(receiver, 7), enqueueMessage(receiver, 5));
        receiver.submitCall(createCall(TestCalls.createGroupDelete()));
        receiver.submitCall(createCall(TestCalls.createPut("key", "value")));
        assertThat(listUnappliedMessages(receiver)).isEmpty();

        sequences.forEach(sequence -> receiver.submitCall(createDelivery(TestCalls.GROUP_ID, sequence, "deleted")));
        receiver.submitCall(createDelivery(TestCalls.GROUP_ID, enqueueMessage(receiver, 5), "later"));

        assertThat(appliedArguments).containsExactly("later");
    }

    @Test
    void exportedMarkOfALostHistoryCoversNoLaterMessage() {
        MessageSequence applied = enqueueMessage(sender, 7);
        receiver.submitCall(createDelivery(SENDER_ID, applied, "applied"));
        receiver.submitCall(
                createDelivery(SENDER_ID, applied.toBuilder().setPosition(9).build(), "lost"));
        enqueueMessage(sender, 5);

        assertThat(listUnappliedMessages(sender))
                .extracting(ExportedMessage::getShardGeneration)
                .containsExactly(5L);
        assertThat(exportGroup(receiver).getMarks(0).getGroupId()).isEqualTo(SENDER_ID);
    }

    @Test
    void continuesFromTheOutboxAndMarkOfDataFormat6() {
        long jumpSeconds = 1_800_000_000;
        sender.state = sender.state.toBuilder()
                .setRecoveryCount(1)
                .setJumpSeconds(jumpSeconds)
                .build();
        MessageSequence applied = storeMessageOfFormat6((jumpSeconds << 31) + 1);
        MessageSequence pending = storeMessageOfFormat6((jumpSeconds << 31) + 2);
        storeRows(
                receiver,
                RowSpace.HIGH_WATER_MARKS.createPut(
                        ByteString.copyFromUtf8(SENDER_ID), OutboxKeys.encodeSequence(applied)));
        MessageSequence later = enqueueMessage(sender, 1);
        assertThat(OutboxKeys.isBefore(pending, later)).isTrue();
        assertThat(listUnappliedMessages(sender)).hasSize(2);

        for (int attempt = 0; attempt < 2; attempt++) {
            receiver.submitCall(createDelivery(SENDER_ID, applied, "applied"));
            receiver.submitCall(createDelivery(SENDER_ID, pending, "pending"));
            receiver.submitCall(createDelivery(SENDER_ID, later, "later"));
        }
        List.of(applied, pending, later).forEach(this::submitReceipt);

        assertThat(appliedArguments).containsExactly("pending", "later");
        assertThat(sender.listStoredRows(RowSpace.OUTBOX_MESSAGES)).isEmpty();
    }

    private MessageSequence storeMessageOfFormat6(long position) {
        MessageSequence sequence =
                MessageSequence.newBuilder().setPosition(position).build();
        OutboxMessage message = OutboxMessage.newBuilder()
                .setMessage(TestCalls.createMessage("", List.of(TestCalls.GROUP_ID)))
                .build();
        sender.state = sender.state.toBuilder()
                .setOutboxMessageCount(sender.state.getOutboxMessageCount() + 1)
                .build();
        storeRows(
                sender,
                RowSpace.OUTBOX_MESSAGES.createPut(OutboxKeys.encodeSequence(sequence), message.toByteString()),
                RowSpace.OUTBOX_DELIVERIES.createPut(
                        OutboxKeys.encodeDeliveryKey(TestCalls.GROUP_ID, sequence), ByteString.EMPTY));
        return sequence;
    }

    private static void storeRows(TestGroup group, Mutation... mutations) {
        Effects effects =
                Effects.newBuilder().addAllMutations(List.of(mutations)).build();
        group.applyEvaluation(
                new Evaluation.Append(Response.getDefaultInstance(), effects.toByteString(), group.state));
    }

    private List<ExportedMessage> listUnappliedMessages(TestGroup group) {
        return exportGroup(group).getMessagesList().stream()
                .filter(message -> exportGroup(receiver).getMarksList().stream()
                        .noneMatch(mark -> DeliveryMarks.coversMessage(mark, DeliveryMarks.getMessageId(message))))
                .toList();
    }

    private static GroupChunk exportGroup(TestGroup group) {
        return group.exportChunk(ExportGroup.getDefaultInstance());
    }

    private static MessageSequence enqueueMessage(TestGroup group, long generation) {
        group.state = group.state.toBuilder().setShardGeneration(generation).build();
        group.submitCall(createCall(TestCalls.createSend("", List.of(TestCalls.GROUP_ID))));
        ExportedMessage message = exportGroup(group).getMessagesList().getLast();
        return OutboxKeys.decodeSequence(message.getSequence()).toBuilder()
                .setShardGeneration(message.getShardGeneration())
                .setProposerId(message.getProposerId())
                .build();
    }

    private static Call createDelivery(String senderGroupId, MessageSequence sequence, String argument) {
        Call.Builder call = createCall(TestCalls.createCommit()).toBuilder();
        call.getDeliveryBuilder()
                .setSenderGroupId(senderGroupId)
                .setSequence(sequence)
                .setMessage(TestCalls.createDeliveredMessage(argument));
        return call.build();
    }

    private void submitReceipt(MessageSequence sequence) {
        Call.Builder call = Call.newBuilder().setOutboxCleanup(OutboxCleanup.getDefaultInstance());
        call.addDeliveryReceiptsBuilder().setReceiverGroupId(TestCalls.GROUP_ID).setSequence(sequence);
        sender.submitCall(call.build());
    }
}
