package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.check.ViolationAssertions.assertViolates;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.WatchRequest;
import io.kopra.client.CommitOutcome;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.StoredDeadLetter;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.transaction.RowSpace;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Feeds invalid histories of a one-site cluster to the checks of entries, responses and queues. */
class HistoryCheckTest {
    private static final String GROUP_ID = "g";

    private final ActionRegistry registry = new ActionRegistry(_ -> {});
    private final SimulatedCluster cluster = createOneSiteCluster();
    private final SafetyChecker checker = new SafetyChecker(cluster, registry);
    private final Machine machine = cluster.getMachines().getFirst();
    private final Action action = registry.createAction();
    private long lastRequestId;

    @Test
    void acceptsValidHistory() {
        commitFirstAction();
        answerCall(submitRead(Consistency.CURRENT), createFirstReadResponse());
        checker.checkQueuesDrained();
        checker.checkAnswered(_ -> true);
        assertThat(checker.findPosition(GROUP_ID, action.id())).isEqualTo(1);
    }

    @Test
    void rejectsStaleCurrentReadAndAcceptsLaggingSnapshotRead() {
        commitFirstAction();
        Response.Builder emptyGroup = Response.newBuilder()
                .addResults(QueryResult.getDefaultInstance())
                .addResults(QueryResult.getDefaultInstance());
        answerCall(submitRead(Consistency.SNAPSHOT), emptyGroup);
        assertViolates("stale read", () -> answerCall(submitRead(Consistency.CURRENT), emptyGroup));
        Call atLeast = submitCall(Request.newBuilder()
                .setRead(Ledger.createRead(Consistency.AT_LEAST).setPosition(1)));
        assertViolates("read position", () -> answerCall(atLeast, emptyGroup));
    }

    @Test
    void rejectsRowsOfAnotherPosition() {
        commitFirstAction();
        assertViolates(
                "committed prefix",
                () -> answerCall(
                        submitRead(Consistency.SNAPSHOT),
                        createFirstReadResponse().setPosition(0)));
    }

    @Test
    void rejectsAcknowledgementOfUnchosenPosition() {
        assertViolates(
                "commit without majority", () -> answerCall(submitCommit(action, null), createAcknowledgement(1)));
    }

    @Test
    void rejectsAcknowledgementAtAnotherCommitsPosition() {
        commitFirstAction();
        assertViolates(
                "acknowledged commit",
                () -> answerCall(submitCommit(registry.createAction(), null), createAcknowledgement(1)));
    }

    @Test
    void rejectsSecondExecution() {
        commitFirstAction();
        assertViolates("exactly once", () -> chooseEntry(action, 2));
    }

    @Test
    void rejectsLostUpdate() {
        commitFirstAction();
        Action second = registry.createAction();
        submitCommit(second, null);
        assertViolates("serializability", () -> chooseEntry(second, 1));
    }

    @Test
    void rejectsCommitPastItsBasePosition() {
        commitFirstAction();
        Action second = registry.createAction();
        submitCommit(second, 0L);
        assertViolates("base position", () -> chooseEntry(second, 2));
    }

    @Test
    void requiresAResultUntilTheGroupIsDeletedAndNoneAfterwards() {
        commitFirstAction();
        assertViolates(
                "acknowledged commit",
                () -> answerCall(
                        submitCommit(action, null), createAcknowledgement(1).clearResult()));
        ByteString deletionId =
                ActionRegistry.encodeTransactionId(0, registry.allocateId()).bytes();
        Call deletion = submitCall(Request.newBuilder()
                .setCommit(CommitRequest.newBuilder()
                        .setTransactionId(deletionId)
                        .setDeleteGroup(DeleteGroup.getDefaultInstance())));
        chooseEffects(List.of(
                RowSpace.USER.createRangeDelete(KeyRanges.ALL_KEYS),
                RowSpace.TRANSACTION_IDS.createPut(deletionId, ByteString.EMPTY)));
        answerCall(deletion, Response.newBuilder().setPosition(2));

        answerCall(submitCommit(action, null), createAcknowledgement(1).clearResult());
        assertViolates("deleted data", () -> answerCall(submitCommit(action, null), createAcknowledgement(1)));
    }

    @Test
    void rejectsRefusedCommitThatAppearsLater() {
        submitCommit(action, null);
        checker.onOutcome(
                GROUP_ID,
                new CommitOutcome.Refused(
                        ActionRegistry.encodeTransactionId(0, action.id()), RequestError.getDefaultInstance(), 0, 0));
        assertViolates("refused commit", () -> chooseEntry(action, 1));
    }

    @Test
    void rejectsRefusalThatIsFalseOfItsPosition() {
        Response.Builder refusal =
                Response.newBuilder().setError(KopraException.createError(ErrorCode.PROCEDURE_FAILED, ""));
        assertViolates("false refusal", () -> answerCall(submitCommit(action, null), refusal));
    }

    @Test
    void rejectsVersionRefusalWithAnErasedMessageInAGroupThatWasNeverDeleted() {
        Call commit = submitCall(Request.newBuilder()
                .setCommit(CommitRequest.newBuilder()
                        .setTransactionId(ActionRegistry.encodeTransactionId(0, registry.allocateId())
                                .bytes())));
        Response.Builder refusal = Response.newBuilder();
        refusal.getErrorBuilder().setCode(ErrorCode.INVALID_REQUEST).setIsRetryable(true);
        assertViolates("false refusal", () -> answerCall(commit, refusal));
    }

    @Test
    void rejectsWatchWithGap() {
        commitFirstAction();
        Call watch = submitCall(Request.newBuilder().setWatch(WatchRequest.getDefaultInstance()));
        assertViolates("watch", () -> answerCall(watch, Response.newBuilder().setPosition(1)));
    }

    @Test
    void rejectsMissingAndRepeatedResponses() {
        Call commit = submitCommit(action, null);
        chooseEntry(action, 1);
        assertViolates("one response", () -> checker.checkAnswered(request -> !request.hasWatch()));
        answerCall(commit, createAcknowledgement(1));
        assertViolates("one response", () -> answerCall(commit, createAcknowledgement(1)));
    }

    @Test
    void rejectsLostAndRepeatedMessages() {
        sendMessages(action);
        assertViolates("queue exactly once", checker::checkQueuesDrained);
        chooseEntry(action, 2);
        checker.checkQueuesDrained();
        checker.checkAnswered(_ -> true);
        assertViolates("queue exactly once", () -> chooseEntry(action, 3));
    }

    @Test
    void rejectsReorderedMessages() {
        Action second = registry.createAction();
        sendMessages(action, second);
        assertViolates("queue order", () -> chooseEntry(second, 2));
    }

    @Test
    void rejectsDeadLetterWithoutReason() {
        sendMessages(action);
        StoredDeadLetter.Builder deadLetter = StoredDeadLetter.newBuilder();
        deadLetter.getDeadLetterBuilder().getMessageBuilder().setProcedureCall(action.encodeProcedureCall());
        assertViolates(
                "dead letter",
                () -> chooseEffects(List.of(RowSpace.DEAD_LETTERS.createPut(
                        ByteString.EMPTY, deadLetter.build().toByteString()))));
    }

    @Test
    void rejectsStaleAndConflictingDataWithoutPositions() {
        DataOrderChecker dataOrder = new DataOrderChecker(GROUP_ID, _ -> false);
        Request first = submitCommit(action, null).getRequest();
        Request rival = submitCommit(registry.createAction(), null).getRequest();
        List.of(first, rival).forEach(dataOrder::recordRequest);
        dataOrder.checkResponse(first, createAcknowledgement(2).build());

        assertViolates(
                "data order",
                () -> dataOrder.checkResponse(rival, createAcknowledgement(2).build()));
        assertViolates(
                "data order",
                () -> dataOrder.checkResponse(first, createAcknowledgement(3).build()));
        Request later = submitCommit(registry.createAction(), null).getRequest();
        Request read = submitRead(Consistency.CURRENT).getRequest();
        List.of(later, read).forEach(dataOrder::recordRequest);
        assertViolates(
                "data order",
                () -> dataOrder.checkResponse(later, createAcknowledgement(1).build()));
        assertViolates(
                "data order",
                () -> dataOrder.checkResponse(read, createFirstReadResponse().build()));
    }

    private static SimulatedCluster createOneSiteCluster() {
        SeededRandom random = new SeededRandom(1);
        ClusterSettings settings = Stream.generate(() -> ClusterSettings.drawSettings(random))
                .filter(drawn -> drawn.topology().nodeCounts().equals(List.of(1)))
                .findFirst()
                .orElseThrow();
        SimulatedCluster oneSite = new SimulatedCluster(settings, random);
        oneSite.startNodes();
        return oneSite;
    }

    private void commitFirstAction() {
        commitAtFirstPosition(action);
    }

    private void sendMessages(Action... messages) {
        commitAtFirstPosition(registry.createAction(Stream.of(messages)
                .map(message -> new Action.Send(List.of(GROUP_ID), message, true))
                .toArray(Action.Send[]::new)));
    }

    private void commitAtFirstPosition(Action firstAction) {
        Call call = submitCommit(firstAction, null);
        chooseEntry(firstAction, 1);
        answerCall(call, createAcknowledgement(1));
    }

    private void chooseEntry(Action chosenAction, long number) {
        chooseEffects(chosenAction.computeMutations(number).stream()
                .map(RowSpace.USER::encodeMutation)
                .toList());
    }

    private void chooseEffects(List<Mutation> mutations) {
        long position = checker.getChosenPosition(GROUP_ID) + 1;
        WalBatch.Builder batch = WalBatch.newBuilder();
        batch.addFormat1RecordsBuilder()
                .setGroupId(GROUP_ID)
                .getAcceptedBuilder()
                .setFirstPosition(position)
                .addEntriesBuilder()
                .setEffects(
                        Effects.newBuilder().addAllMutations(mutations).build().toByteString());
        checker.onBatchDurable(machine, position, batch.build());
    }

    private Call submitCommit(Action committedAction, Long basePosition) {
        CommitRequest.Builder commit = CommitRequest.newBuilder()
                .setTransactionId(ActionRegistry.encodeTransactionId(0, committedAction.id())
                        .bytes())
                .setProcedureCall(committedAction.encodeProcedureCall());
        return submitCall(
                Request.newBuilder().setCommit(basePosition == null ? commit : commit.setBasePosition(basePosition)));
    }

    private Call submitRead(Consistency consistency) {
        return submitCall(Request.newBuilder().setRead(Ledger.createRead(consistency)));
    }

    private Call submitCall(Request.Builder request) {
        Call call = Call.newBuilder()
                .setRequest(request.setGroupId(GROUP_ID).setRequestId(++lastRequestId))
                .build();
        checker.onCallSubmitted(machine, call);
        return call;
    }

    private void answerCall(Call call, Response.Builder response) {
        checker.onCallAnswered(
                machine,
                call,
                response.setRequestId(call.getRequest().getRequestId()).build());
    }

    private static Response.Builder createAcknowledgement(long number) {
        return Response.newBuilder().setPosition(number).setResult(Counters.encodeCounter(number));
    }

    private Response.Builder createFirstReadResponse() {
        return Response.newBuilder()
                .setPosition(1)
                .addResults(QueryResult.newBuilder().setValue(Counters.encodeCounter(1)))
                .addResults(QueryResult.newBuilder()
                        .addRows(action.computeMutations(1).getLast().getPut()));
    }
}
