package io.kopra.core.queue;

import static io.kopra.core.queue.TestNetwork.SENDER_ID;
import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static io.kopra.core.transaction.TestCalls.createGroupDelete;
import static io.kopra.core.transaction.TestCalls.createPut;
import static io.kopra.core.transaction.TestCalls.createRestoreChunk;
import static io.kopra.core.transaction.TestCalls.createSend;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Counters;
import io.kopra.api.EncodedFields;
import io.kopra.api.Key;
import io.kopra.api.Mutations;
import io.kopra.api.proto.DeadLetter;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.ResolveDeadLetter;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Writes;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.GroupState;
import io.kopra.core.transaction.Evaluation;
import io.kopra.core.transaction.RowSpace;
import io.kopra.core.transaction.TestGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutboxDispatcherTest {
    private static final String RECEIVER_ID = "tenant/receiver";

    private TestNetwork network = new TestNetwork(1, OutboxDispatcher.DEFAULT_MAX_STREAM_COUNT);

    @Test
    void reachesThreeThousandReceiversWithoutWaitingForAResponse() {
        List<String> receivers = createNames("receiver", 3_000);
        network.sendMessage("invitation", receivers);
        assertThat(network.getGroup(SENDER_ID).listStoredRows(RowSpace.OUTBOX_MESSAGES))
                .hasSize(1);
        network.runForMillis(79);

        assertThat(receivers).allMatch(receiver -> network.listApplied(receiver).equals(List.of("invitation")));
        assertDrained();
        assertThat(network.deliveryCount).isEqualTo(3_000);
    }

    @Test
    void flagsEveryDeliveryOfAMessageButTheFirst() {
        network.receiverErrors = _ -> ErrorCode.OUTCOME_UNKNOWN;
        network.sendMessage("message", List.of(RECEIVER_ID));
        network.runForMillis(2_000);
        network.changeLeader();
        network.runForMillis(2_000);

        assertThat(network.redeliveryCount).isGreaterThan(2).isEqualTo(network.deliveryCount - 1);
    }

    @Test
    void retryableRefusalDelaysTheMessageAndKeepsTheOrder() {
        network.isQuotaFull = true;
        List<String> arguments = List.of("first", "large", "last");
        arguments.forEach(argument -> network.sendMessage(argument, List.of(RECEIVER_ID)));
        network.runForMillis(60_000);
        network.changeLeader();
        network.runForMillis(60_000);
        assertThat(network.listApplied(RECEIVER_ID)).containsExactly("first");

        network.isQuotaFull = false;
        network.runForMillis(2_000);

        assertThat(network.listApplied(RECEIVER_ID)).isEqualTo(arguments);
        assertThat(network.getGroup(RECEIVER_ID).state.getDeadLetterCount()).isZero();
        assertDrained();
    }

    @Test
    void wrongClocksOfTheLeaderEndNoDeferral() {
        long offsetMillis = 2 * DeliveryStream.MAX_DEFERRAL.toMillis();
        TestGroup sender = network.getGroup(SENDER_ID);
        sender.leaderClockOffsetMillis = -offsetMillis;
        sender.wallMillis -= offsetMillis;
        network.isQuotaFull = true;
        List.of("large", "last").forEach(argument -> network.sendMessage(argument, List.of(RECEIVER_ID)));
        network.runForMillis(5_000);
        network.leaderClockOffsetMillis = offsetMillis;
        network.runForMillis(5_000);

        network.isQuotaFull = false;
        network.runForMillis(2_000);

        assertThat(network.listApplied(RECEIVER_ID)).containsExactly("large", "last");
    }

    @Test
    void lastingRetryableRefusalMakesADeadLetter() {
        network.isQuotaFull = true;
        List.of("large", "last").forEach(argument -> network.sendMessage(argument, List.of(RECEIVER_ID)));

        network.runForMillis(DeliveryStream.MAX_DEFERRAL.plusSeconds(2).toMillis());

        assertThat(network.listApplied(RECEIVER_ID)).containsExactly("last");
        assertThat(network.getGroup(RECEIVER_ID).state.getDeadLetterCount()).isOne();
        assertDrained();
    }

    @Test
    void pipelinesMessagesToOneReceiver() {
        List<String> arguments = createNames("message", 2_000);
        arguments.forEach(argument -> network.sendMessage(argument, List.of(RECEIVER_ID)));
        network.runForMillis(1_000);
        assertThat(network.listApplied(RECEIVER_ID)).isEqualTo(arguments);
        assertDrained();
        assertThat(network.deliveryCount).isEqualTo(2_000);
    }

    @Test
    void cleansOutboxWithoutExtraEntriesWhileTheSenderWrites() {
        for (int index = 0; index < 100; index++) {
            network.sendMessage("message", List.of(RECEIVER_ID));
            network.runForMillis(30);
        }
        TestGroup sender = network.getGroup(SENDER_ID);
        assertThat(sender.getPosition()).isEqualTo(100);
        assertThat(sender.state.getOutboxMessageCount()).isLessThan(5);
        assertDrained();
    }

    @ParameterizedTest
    @ValueSource(ints = {40, OutboxDispatcher.DEFAULT_MAX_STREAM_COUNT})
    void deliversToLiveReceiverWhileOthersAreUnreachable(int maxStreamCount) {
        network = new TestNetwork(1, maxStreamCount);
        network.receiverErrors = groupId -> groupId.startsWith("unreachable") ? ErrorCode.NO_MAJORITY : null;
        List<String> receivers = createNames("unreachable", 100);
        List<String> arguments = createNames("message", 20);
        for (String argument : arguments) {
            receivers.forEach(receiver -> network.sendMessage(argument + " ".repeat(8_000), List.of(receiver)));
        }
        network.runForMillis(5_000);
        network.sendMessage("prompt", List.of(RECEIVER_ID));
        network.runForMillis(200);
        assertThat(network.listApplied(RECEIVER_ID)).containsExactly("prompt");
        assertThat(network.dispatcher.computeOldestMessageAgeMillis(TestGroup.START_MILLIS + 7))
                .isEqualTo(7);

        network.receiverErrors = groupId -> null;
        assertDrained();
        assertThat(receivers).allMatch(receiver -> network.listApplied(receiver).equals(arguments));
        assertThat(network.maxInFlightBytes).isLessThan(3 << 20);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void appliesEachMessageOnceAndInOrderUnderFaults(long seed) {
        network = new TestNetwork(seed, seed % 2 == 0 ? 8 : 1_000);
        network.faultProbability = 0.1;
        List<String> receivers = new ArrayList<>(createNames("receiver", 12));
        Map<String, List<String>> expectedArguments = new HashMap<>();
        for (String argument : createNames("message", 300)) {
            Collections.shuffle(receivers, network.random);
            List<String> chosenReceivers = receivers.subList(0, 1 + network.random.nextInt(4));
            network.sendMessage(argument, chosenReceivers);
            chosenReceivers.forEach(receiver -> expectedArguments
                    .computeIfAbsent(receiver, _ -> new ArrayList<>())
                    .add(argument));
            network.runForMillis(network.random.nextInt(60));
            switch (network.random.nextInt(30)) {
                case 0 -> network.changeLeader();
                case 1 -> network.commitCall(createCall(SENDER_ID, createGroupDelete()));
                case 2 -> network.commitCall(createCall(SENDER_ID, createRestoreChunk(1, 0, "key", true)));
                default -> {}
            }
        }
        network.faultProbability = 0;
        assertDrained();
        expectedArguments.forEach((receiver, arguments) ->
                assertThat(network.listApplied(receiver)).isEqualTo(arguments));
    }

    @Test
    void turnsFailedMessageIntoDeadLetterThatBlocksNothing() {
        network.isHandlerBroken = true;
        List.of("broken", "broken", "valid").forEach(argument -> network.sendMessage(argument, List.of(RECEIVER_ID)));
        assertDrained();
        assertThat(network.listApplied(RECEIVER_ID)).containsExactly("valid");
        List<Row> deadLetters = listDeadLetters(RECEIVER_ID);
        assertThat(deadLetters).hasSize(2);
        assertThat(resolveDeadLetter(deadLetters.get(0), false)).isEqualTo(ErrorCode.PROCEDURE_FAILED);

        network.isHandlerBroken = false;
        assertThat(resolveDeadLetter(deadLetters.get(0), false)).isEqualTo(ErrorCode.ERROR_CODE_UNSPECIFIED);
        assertThat(resolveDeadLetter(deadLetters.get(0), false)).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(resolveDeadLetter(deadLetters.get(1), true)).isEqualTo(ErrorCode.ERROR_CODE_UNSPECIFIED);
        assertThat(network.listApplied(RECEIVER_ID)).containsExactly("valid", "broken");
        assertThat(listDeadLetters(RECEIVER_ID)).isEmpty();
        assertThat(network.getGroup(RECEIVER_ID).state.getDeadLetterCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, 20_000})
    void sendsALargeMessageOnceOverASlowLink(long nanosPerByte) {
        network.nanosPerByte = nanosPerByte;
        ConditionalWriteBuilder write = new ConditionalWriteBuilder();
        ByteString value = ByteString.copyFrom(new byte[1_000_000]);
        IntStream.range(0, 8).forEach(index -> write.putValue(Key.fromElements(index), value));
        QueueMessage.Builder message =
                QueueMessage.newBuilder().addReceiverGroupIds(RECEIVER_ID).setConditionalWrite(write.build());
        network.commitCall(createCall(
                SENDER_ID, createCommit().setWrites(Writes.newBuilder().addMessages(message))));
        network.sendMessage("small", List.of(RECEIVER_ID));
        network.runForMillis(200_000);

        assertThat(network.listApplied(RECEIVER_ID)).containsExactly("small");
        assertThat(network.sentBytes).isLessThan(9_000_000);
        assertDrained();
    }

    @Test
    void sendsALargeMessageAgainThatItsReceiverLacks() {
        network.receiverErrors = _ -> ErrorCode.NO_MAJORITY;
        network.sendMessage("large" + " ".repeat(100_000), List.of(RECEIVER_ID));
        network.runForMillis(2_000);
        network.receiverErrors = _ -> null;

        assertDrained();
        assertThat(network.listApplied(RECEIVER_ID)).containsExactly("large");
    }

    @Test
    void slowsABacklogDownToWhatItsReceiversAdmit() {
        network.maxAdmittedDeliveries = 200;
        List<String> receivers = createNames("receiver", 10_000);
        network.sendMessage("invitation", receivers);

        assertDrained();
        assertThat(receivers).allMatch(receiver -> network.listApplied(receiver).equals(List.of("invitation")));
        assertThat(network.refusalCount).isLessThan(receivers.size() / 2);
    }

    @Test
    void neverAppliesMessageAgainAfterReceiverIsDeletedOrRestored() {
        network.sendMessage("applied", List.of(RECEIVER_ID));
        network.runForMillis(50);
        network.commitCall(createCall(RECEIVER_ID, createRestoreChunk(1, 0, "key", true)));
        network.changeLeader();
        network.runForMillis(50);
        assertThat(network.getGroup(RECEIVER_ID).listUserRows()).containsExactly("key=restored");

        network.commitCall(createCall(RECEIVER_ID, createGroupDelete()));
        network.sendMessage("refused", List.of(RECEIVER_ID));
        network.runForMillis(200);
        network.commitCall(createCall(RECEIVER_ID, createPut("key", "recreated")));
        network.changeLeader();
        network.sendMessage("later", List.of(RECEIVER_ID));
        assertDrained();
        assertThat(network.listApplied(RECEIVER_ID)).containsExactly("later");
        assertThat(listDeadLetterCodes(RECEIVER_ID)).containsExactly(ErrorCode.CONDITION_FAILED);
    }

    @Test
    void limitsChainsOfMessagesToTheFirstCallersPrefix() {
        for (String argument : List.of(">tenant/inside", ">outside")) {
            network.commitCall(createCall(SENDER_ID, createSend(argument, List.of(RECEIVER_ID))).toBuilder()
                    .setGroupPrefix("tenant/")
                    .build());
        }
        assertDrained();
        assertThat(network.listApplied("tenant/inside")).containsExactly("relayed");
        assertThat(listDeadLetterCodes(RECEIVER_ID)).containsExactly(ErrorCode.PERMISSION_DENIED);
        assertThat(resolveDeadLetter(listDeadLetters(RECEIVER_ID).getFirst(), false))
                .isEqualTo(ErrorCode.PERMISSION_DENIED);
    }

    /** An outbox of release 0.5.0 can hold such a message. */
    @Test
    void neitherAppliesNorReplaysAStoredMessageOutsideItsSendersPrefix() {
        network.sendMessage("allowed", List.of(RECEIVER_ID));
        assertDrained();
        Call.Builder call = network.lastDelivery.toBuilder();
        call.getDeliveryBuilder()
                .setSenderGroupId("ten/sender")
                .getAuthorityBuilder()
                .setGroupPrefix("ten");

        network.commitCall(call.build());

        assertThat(listDeadLetterCodes(RECEIVER_ID)).containsExactly(ErrorCode.PERMISSION_DENIED);
        ResolveDeadLetter.Builder replay = ResolveDeadLetter.newBuilder()
                .setDeadLetterId(listDeadLetters(RECEIVER_ID).getFirst().getKey());
        Response response =
                network.commitCall(createCall(RECEIVER_ID, createCommit().setResolveDeadLetter(replay)).toBuilder()
                        .setGroupPrefix("tenant/")
                        .build());
        assertThat(response.getError().getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
        assertThat(network.listApplied(RECEIVER_ID)).containsExactly("allowed");
    }

    @Test
    void adminReplaysAStoredMessageOutsideItsSendersPrefix() {
        network.sendMessage("message", List.of(RECEIVER_ID));
        assertDrained();
        Call.Builder call = network.lastDelivery.toBuilder();
        call.getDeliveryBuilder()
                .setSenderGroupId("ten/sender")
                .getAuthorityBuilder()
                .setGroupPrefix("ten");
        network.commitCall(call.build());
        ResolveDeadLetter.Builder replay = ResolveDeadLetter.newBuilder()
                .setDeadLetterId(listDeadLetters(RECEIVER_ID).getFirst().getKey());

        Response response =
                network.commitCall(createCall(RECEIVER_ID, createCommit().setResolveDeadLetter(replay)).toBuilder()
                        .setIsPrivileged(true)
                        .build());

        assertThat(response.getError().getMessage()).isEmpty();
    }

    @Test
    void defersAMessageWhoseProcedureIsNotInstalled() {
        QueueMessage.Builder message = QueueMessage.newBuilder().addReceiverGroupIds(RECEIVER_ID);
        message.getProcedureCallBuilder().setName("absent");
        network.commitCall(createCall(
                SENDER_ID, createCommit().setWrites(Writes.newBuilder().addMessages(message))));

        network.runForMillis(60_000);
        assertThat(listDeadLetterCodes(RECEIVER_ID)).isEmpty();

        network.runForMillis(DeliveryStream.MAX_DEFERRAL.toMillis());
        assertThat(listDeadLetterCodes(RECEIVER_ID)).containsExactly(ErrorCode.PROCEDURE_FAILED);
    }

    @Test
    void keepsAConditionalWriteEncodedAndStatesItsDecodedSize() {
        ConditionalWriteBuilder write = new ConditionalWriteBuilder();
        IntStream.range(0, 10_000).forEach(_ -> write.addLong(Key.fromText("count"), 1));
        QueueMessage.Builder message = QueueMessage.newBuilder()
                .addAllReceiverGroupIds(List.of(RECEIVER_ID, "other"))
                .setConditionalWrite(write.build());
        network.commitCall(createCall(
                SENDER_ID, createCommit().setWrites(Writes.newBuilder().addMessages(message))));
        assertDrained();

        Call delivery = network.lastDelivery;
        assertThat(EncodedFields.countFields(delivery.toByteString(), Call.getDescriptor()))
                .isLessThan(20);
        // Each step has 4 fields.
        assertThat(delivery.getDelivery().getExpansionBytes()).isEqualTo(40_000 * EncodedFields.HEAP_BYTES_PER_FIELD);
        assertThat(network.getGroup(RECEIVER_ID)
                        .executeQuery(
                                Query.newBuilder().setGet(Key.fromText("count").bytes()))
                        .getValue())
                .isEqualTo(Counters.encodeCounter(10_000));
    }

    @Test
    void limitsTheEntriesThatWaitingSendersKeep() {
        // 300 entries of 10 KB are above an eighth of the budget of 8 MiB, so the later senders must read their
        // outboxes.
        for (String senderId : createNames("sender", 300)) {
            network.commitCall(createCall(senderId, createSend("message" + " ".repeat(10_000), List.of(RECEIVER_ID))));
        }
        network.runForMillis(0);

        assertThat(network.deliveryCount).isBetween(1, (1 << 20) / 10_000 + 1);
        network.runForMillis(5_000);
        assertThat(network.listApplied(RECEIVER_ID)).hasSize(300);
    }

    @Test
    void limitsTheListingsThatRunAtOnce() {
        List<String> receivers = createNames("receiver", 20);
        for (String senderId : createNames("sender", 50)) {
            network.commitCall(createCall(senderId, createSend("message", receivers)));
        }
        network.runForMillis(0);

        assertThat(network.maxRunningQueryCount).isEqualTo(2);
        network.runForMillis(5_000);
        assertThat(receivers).allMatch(receiver -> network.listApplied(receiver).size() == 50);
    }

    @Test
    void drainsAnOutboxThatARecoveryOfAnEarlierReleaseLeftInconsistent() {
        network.receiverErrors = _ -> ErrorCode.NO_MAJORITY;
        List.of("first", "lost", "third", "fourth")
                .forEach(argument -> network.sendMessage(argument, List.of(RECEIVER_ID)));
        TestGroup sender = network.getGroup(SENDER_ID);
        ByteString lostKey =
                sender.listStoredRows(RowSpace.OUTBOX_MESSAGES).get(1).getKey();
        Effects effects = Effects.newBuilder()
                .addMutations(Mutations.createDelete(lostKey))
                .build();
        GroupState state = sender.state.toBuilder()
                .setOutboxMessageCount(1)
                .setRecoveryCount(1)
                .build();
        sender.applyEvaluation(new Evaluation.Append(Response.getDefaultInstance(), effects.toByteString(), state));
        network.isRecovered = true;
        network.receiverErrors = _ -> null;
        network.changeLeader();
        network.runForMillis(5_000);
        network.sendMessage("later", List.of(RECEIVER_ID));
        network.runForMillis(5_000);

        assertThat(network.listApplied(RECEIVER_ID)).containsExactly("first", "third", "fourth", "later");
        assertThat(sender.state.getOutboxMessageCount()).isZero();
    }

    @Test
    void largeMessageDoesNotSerializeTheRetriesToOtherReceivers() {
        List<String> receivers = createNames("receiver", 500);
        network.receiverErrors = _ -> ErrorCode.NO_MAJORITY;
        network.sendMessage("invitation", receivers);
        network.runForMillis(2_000);
        network.receiverErrors = groupId -> groupId.equals(RECEIVER_ID) ? null : ErrorCode.NO_MAJORITY;
        network.sendMessage("large" + " ".repeat(1 << 20), List.of(RECEIVER_ID));
        network.runForMillis(2_000);

        network.receiverErrors = _ -> null;
        network.runForMillis(2_000);

        assertThat(receivers).allMatch(receiver -> network.listApplied(receiver).equals(List.of("invitation")));
        assertDrained();
    }

    private static List<String> createNames(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    }

    private List<Row> listDeadLetters(String groupId) {
        return network.getGroup(groupId)
                .executeQuery(Query.newBuilder().setScanDeadLetters(Scan.getDefaultInstance()))
                .getRowsList();
    }

    private List<ErrorCode> listDeadLetterCodes(String groupId) {
        return listDeadLetters(groupId).stream()
                .map(row -> StoredMessages.parseMessage(DeadLetter.parser(), row.getValue())
                        .getError()
                        .getCode())
                .toList();
    }

    private ErrorCode resolveDeadLetter(Row deadLetter, boolean isDiscarded) {
        ResolveDeadLetter.Builder request = ResolveDeadLetter.newBuilder()
                .setDeadLetterId(deadLetter.getKey())
                .setIsDiscarded(isDiscarded);
        return network.commitCall(createCall(RECEIVER_ID, createCommit().setResolveDeadLetter(request)))
                .getError()
                .getCode();
    }

    private void assertDrained() {
        network.runForMillis(60_000);
        TestGroup sender = network.getGroup(SENDER_ID);
        assertThat(sender.state.getOutboxMessageCount()).isZero();
        assertThat(List.of(RowSpace.OUTBOX_MESSAGES, RowSpace.OUTBOX_DELIVERIES, RowSpace.OUTBOX_REFERENCE_COUNTS))
                .allMatch(space -> sender.listStoredRows(space).isEmpty());
        assertThat(network.dispatcher.getSenderCount()).isZero();
        assertThat(network.isIdle()).isTrue();
    }
}
