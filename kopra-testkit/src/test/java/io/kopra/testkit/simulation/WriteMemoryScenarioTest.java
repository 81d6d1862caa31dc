package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Mutations;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.core.execution.MeteredReader;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.proto.Call;
import io.kopra.core.wire.Accept;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Schedules in which a leader could hold writes that no budget counts. */
class WriteMemoryScenarioTest {
    private static final int WHOLE_PERMIT_BYTES = 16 << 20;

    private ScriptedCluster script = ScriptedCluster.startWithGroup();

    /** The default budget admits no other call beside one that takes a whole permit. */
    private void startWithBudgetOfSmallestHeap() {
        script = ScriptedCluster.startWithGroup(Timing.DEFAULT, 40 << 20);
    }

    @Test
    void smallMessageOfManyStepsWaitsForAPermitForLargeWrites() {
        startWithBudgetOfSmallestHeap();
        script.createGroups(List.of("busy", "receiver"));
        ActionRegistry registry = script.testbed.registry();
        Action slowAction = registry.createAction(null, List.of(), List.of(), 0, LEASE_NANOS / 4);
        List<Response> largeResponses = new ArrayList<>();
        Call largeCall = Call.newBuilder()
                .setRequest(script.createWrite("busy", slowAction))
                .setExpansionBytes(WHOLE_PERMIT_BYTES)
                .build();
        Mutation delete = Mutations.createDelete(Ledger.SCRATCH_PREFIX.bytes());
        Action message = registry.createAction(null, Collections.nCopies(2_000, delete), List.of(), 0, 0);
        Action sender = registry.createAction(new Action.Send(List.of("receiver"), message, false));
        script.sentMessages.clear();

        ScriptedCluster.PendingResponse write = script.submit(A, script.createWrite(GROUP_ID, sender));
        // The procedure that enqueues the message needs the permit too.
        script.runUntil(() -> !listProposedGroups().isEmpty());
        script.getMachine(A).submitCall(largeCall, largeResponses::add);
        script.awaitSuccesses(List.of(write));
        script.runFor(LEASE_NANOS);

        assertThat(largeResponses).singleElement().matches(response -> !response.hasError());
        assertThat(script.sentMessages.stream()
                        .filter(ScriptedCluster.SentMessage::isAccept)
                        .map(sent -> sent.body().groupId())
                        .distinct())
                .containsExactly(GROUP_ID, "busy", "receiver");
    }

    @ParameterizedTest
    @CsvSource({"10000, 400, 210", "100000, 40, 12", "500000, 12, 4"})
    void concurrentProceduresProposeNoMoreThanTheBudgetForTails(int valueBytes, int groupCount, int maxProposalCount) {
        List<String> groupIds = ScriptedCluster.listGroupIds(groupCount);
        script.createGroups(groupIds);
        Runnable deliverAccepts = script.dropMessages(ScriptedCluster.SentMessage::isAccept);
        script.sentMessages.clear();

        List<ScriptedCluster.PendingResponse> writes = submitProcedureCalls(groupIds, valueBytes);
        script.runFor(LEASE_NANOS);

        assertThat(listProposedGroups()).hasSizeBetween(2, maxProposalCount);
        deliverAccepts.run();
        script.awaitSuccesses(writes);
        script.auditCluster();
    }

    @Test
    void proceduresThatOutgrowTheirPermitsProposeNoMoreThanTheBudgetForTails() {
        script = ScriptedCluster.startWithGroup(Timing.DEFAULT, 5 << 20);
        List<String> groupIds = ScriptedCluster.listGroupIds(12);
        script.createGroups(groupIds);
        Runnable deliverAccepts = script.dropMessages(ScriptedCluster.SentMessage::isAccept);
        script.sentMessages.clear();
        ByteString value = ByteString.copyFrom(new byte[1_000_000]);
        List<Mutation> puts = IntStream.range(0, 3)
                .mapToObj(index -> Mutations.createPut(ByteString.copyFromUtf8("row" + index), value))
                .toList();
        List<Response> responses = new ArrayList<>();

        // Every call starts with two units of the permit while the tails are empty, and needs more for its writes.
        for (int index = 0; index < groupIds.size(); index++) {
            Action action =
                    script.testbed.registry().createAction(null, puts, List.of(), 0, (index + 1) * LEASE_NANOS / 100);
            Call call = Call.newBuilder()
                    .setRequest(script.createWrite(groupIds.get(index), action).toBuilder()
                            .setRequestId(Integer.MAX_VALUE - index))
                    .setExpansionBytes(MeteredReader.SMALL_JOB_BYTES)
                    .build();
            script.getMachine(A).submitCall(call, responses::add);
        }
        script.runFor(LEASE_NANOS / 2);

        assertThat(listProposedGroups()).as("groups with a tail of 3 MB").hasSize(2);
        deliverAccepts.run();
        script.runUntil(() -> responses.size() == groupIds.size());
        assertThat(responses).noneMatch(Response::hasError);
        script.auditCluster();
    }

    @Test
    void procedureThatWritesMuchWaitsForAPermitForLargeWrites() {
        startWithBudgetOfSmallestHeap();
        script.createGroups(List.of("busy"));
        Action slowAction = script.testbed.registry().createAction(null, List.of(), List.of(), 0, LEASE_NANOS / 4);
        Call largeCall = Call.newBuilder()
                .setRequest(script.createWrite("busy", slowAction))
                .setExpansionBytes(WHOLE_PERMIT_BYTES)
                .build();
        script.getMachine(A).submitCall(largeCall, _ -> {});
        script.sentMessages.clear();

        script.awaitSuccesses(submitProcedureCalls(List.of(GROUP_ID), 500_000));

        assertThat(listProposedGroups()).containsExactly("busy", GROUP_ID);
    }

    @Test
    void jobWithoutAPermitEndsOnceItsProceduresHaveWrittenMuch() {
        script.createGroups(List.of("busy"));
        Action slowAction = script.testbed.registry().createAction(null, List.of(), List.of(), 0, LEASE_NANOS / 2);
        script.getMachine(A)
                .submitCall(
                        Call.newBuilder()
                                .setRequest(script.createWrite("busy", slowAction))
                                .setExpansionBytes(MeteredReader.SMALL_JOB_BYTES)
                                .build(),
                        _ -> {});
        script.dropMessages(ScriptedCluster.SentMessage::isAccept);
        long initialPosition = script.describeReplica(GROUP_ID, A).getLastPosition();

        submitProcedureCalls(Collections.nCopies(20, GROUP_ID), 250_000);
        script.runFor(LEASE_NANOS / 3);

        // The budget for tails is 1 MiB, and the job that passes it may have two calls.
        assertThat(script.describeReplica(GROUP_ID, A).getLastPosition() - initialPosition)
                .as("the entries of a job without a permit")
                .isLessThanOrEqualTo(6);
    }

    @Test
    void slowProceduresThatWriteMuchDoNotDelayAnotherGroup() {
        List<String> groupIds = ScriptedCluster.listGroupIds(8);
        script.createGroups(groupIds);
        List<Mutation> puts =
                List.of(Mutations.createPut(ByteString.copyFromUtf8("row"), ByteString.copyFrom(new byte[300_000])));
        groupIds.forEach(groupId -> script.execute(
                A,
                script.createWrite(
                        groupId, script.testbed.registry().createAction(null, puts, List.of(), 0, LEASE_NANOS / 4))));
        script.runFor(LEASE_NANOS / 3);
        long startNanos = script.getNowNanos();

        script.awaitSuccesses(submitProcedureCalls(List.of(GROUP_ID), 300_000));

        assertThat(script.getNowNanos() - startNanos)
                .as("the duration of the other group's call")
                .isLessThan(LEASE_NANOS);
    }

    @Test
    void eightBlockedProceduresDoNotDelayAnotherGroupsCall() {
        assertCallIsPromptBesideBlockedProcedures(8);
    }

    @Test
    @KnownBug(name = "blocked_procedures_hold_write_permits", failure = "the duration of the other group's call")
    void blockedProceduresThatHoldAllPermitsDoNotDelayAnotherGroupsCall() {
        assertCallIsPromptBesideBlockedProcedures(32);
    }

    private void assertCallIsPromptBesideBlockedProcedures(int blockedCount) {
        startWithBudgetOfSmallestHeap();
        List<String> groupIds = ScriptedCluster.listGroupIds(blockedCount);
        script.createGroups(groupIds);
        List<Mutation> puts =
                List.of(Mutations.createPut(ByteString.copyFromUtf8("row"), ByteString.copyFrom(new byte[300_000])));
        groupIds.forEach(groupId -> script.execute(
                A,
                script.createWrite(
                        groupId, script.testbed.registry().createAction(null, puts, List.of(), 0, LEASE_NANOS / 2))));
        script.runFor(LEASE_NANOS / 20);
        long startNanos = script.getNowNanos();

        script.awaitSuccesses(submitProcedureCalls(List.of(GROUP_ID), 300_000));

        assertThat(script.getNowNanos() - startNanos)
                .as("the duration of the other group's call")
                .isLessThan(LEASE_NANOS / 4);
    }

    @Test
    void slowProceduresThatOutgrowTheirPermitsStillRunConcurrently() {
        startWithBudgetOfSmallestHeap();
        List<String> groupIds = ScriptedCluster.listGroupIds(32);
        script.createGroups(groupIds);
        List<Mutation> puts =
                List.of(Mutations.createPut(ByteString.copyFromUtf8("row"), ByteString.copyFrom(new byte[600_000])));
        long callNanos = LEASE_NANOS / 4;
        List<Response> responses = new ArrayList<>();
        long startNanos = script.getNowNanos();

        // The calls start with two units each, which leaves none for their writes.
        for (int index = 0; index < groupIds.size(); index++) {
            Action action = script.testbed.registry().createAction(null, puts, List.of(), 0, callNanos);
            Call call = Call.newBuilder()
                    .setRequest(script.createWrite(groupIds.get(index), action).toBuilder()
                            .setRequestId(Integer.MAX_VALUE - index)
                            .setTimeoutMillis(20_000))
                    .setExpansionBytes(MeteredReader.SMALL_JOB_BYTES)
                    .build();
            script.getMachine(A).submitCall(call, responses::add);
        }
        script.runUntil(() -> responses.size() == groupIds.size());

        assertThat(responses).noneMatch(Response::hasError);
        assertThat(script.getNowNanos() - startNanos).isLessThan(8 * callNanos);
    }

    @Test
    void slowProcedureBehindALargePutDoesNotDelayAnotherGroupsPut() {
        startWithBudgetOfSmallestHeap();
        script.createGroups(List.of("busy"));
        ActionRegistry registry = script.testbed.registry();
        // The first call occupies the group, so that one job takes the other two.
        submitInOrder(
                script.createWrite("busy", registry.createAction(null, List.of(), List.of(), 0, LEASE_NANOS / 20)));
        submitInOrder(createLargePut("busy"));
        submitInOrder(
                script.createWrite("busy", registry.createAction(null, List.of(), List.of(), 0, LEASE_NANOS / 2)));
        script.runFor(LEASE_NANOS / 10);
        long startNanos = script.getNowNanos();

        script.awaitSuccesses(List.of(script.submit(A, createLargePut(GROUP_ID))));

        assertThat(script.getNowNanos() - startNanos).isLessThan(LEASE_NANOS / 4);
    }

    private void submitInOrder(Request request) {
        script.submit(A, request);
        script.runFor(LEASE_NANOS / 200);
    }

    private Request createLargePut(String groupId) {
        Mutation put = Mutations.createPut(ByteString.copyFromUtf8("row"), ByteString.copyFrom(new byte[300_000]));
        Action action = script.testbed.registry().createAction(null, List.of(put), List.of(), 0, 0);
        return script.createRequest(groupId)
                .setCommit(script.testbed
                        .client()
                        .createCommit(action.id())
                        .setConditionalWrite(action.encodeConditionalWrite()))
                .build();
    }

    /** Submits a small call to each group, which runs for 20 ms and puts one value. */
    private List<ScriptedCluster.PendingResponse> submitProcedureCalls(List<String> groupIds, int valueBytes) {
        List<Mutation> puts =
                List.of(Mutations.createPut(ByteString.copyFromUtf8("row"), ByteString.copyFrom(new byte[valueBytes])));
        return groupIds.stream()
                .map(groupId -> script.createWrite(
                        groupId, script.testbed.registry().createAction(null, puts, List.of(), 0, LEASE_NANOS / 100)))
                .map(write -> script.execute(A, write))
                .toList();
    }

    private List<String> listProposedGroups() {
        return script.sentMessages.stream()
                .filter(ScriptedCluster.SentMessage::isAccept)
                .map(sent -> sent.body().groupId())
                .distinct()
                .toList();
    }

    @Test
    void leaderCountsItsTailsAtTheirDecodedSize() {
        script.dropMessages(ScriptedCluster.SentMessage::isAccept);

        submitWritesOfSmallRows();

        // Small writes stop at 2 MiB of tails.
        assertThat(script.describeReplica(GROUP_ID, A).getLastPosition()).isBetween(10L, 20L);
    }

    @Test
    void leaderCountsUnwrittenEffectsAtTheirDecodedSize() {
        Runnable resumeStore = script.getHardware(A).hungStore.addHold();

        submitWritesOfSmallRows();

        // The backlog ends at 1 MiB.
        assertThat(script.sentMessages)
                .filteredOn(sent -> sent.senderSite() == A && sent.receiverSite() == B)
                .filteredOn(sent -> sent.body() instanceof Accept accept && accept.getPayloadBytes() > 4_000)
                .hasSizeBetween(4, 10);
        resumeStore.run();
        script.commitWrite(A);
        script.auditCluster();
    }

    /** Submits 40 writes in turn, each of under 16 KiB and about 160 KB once decoded. Each call ends before the next. */
    private void submitWritesOfSmallRows() {
        List<Mutation> deletes = IntStream.range(0, 1_000)
                .mapToObj(index -> Mutations.createDelete(ByteString.copyFromUtf8("k" + index)))
                .toList();
        for (int index = 0; index < 40; index++) {
            Action action = script.testbed.registry().createAction(null, deletes, List.of(), 0, 0);
            script.testbed
                    .client()
                    .submitCopy(script.getMachine(A), script.createWrite(GROUP_ID, action), LEASE_NANOS / 20, _ -> {});
            script.runFor(LEASE_NANOS / 10);
        }
    }

    @Test
    void deliveriesLeaveAQuarterOfTheAdmittedBytesToClients() {
        List<Response> responses = new ArrayList<>();
        Call.Builder delivery =
                Call.newBuilder().setRequest(script.createWrite(GROUP_ID)).setExpansionBytes(400 << 10);
        delivery.getDeliveryBuilder().setSenderGroupId("sender");
        Call write = Call.newBuilder()
                .setRequest(script.createWrite(GROUP_ID))
                .setExpansionBytes(400 << 10)
                .build();

        script.getMachine(A).submitCall(delivery.build(), _ -> {});
        script.getMachine(A).submitCall(delivery.build(), responses::add);
        script.getMachine(A).submitCall(write, responses::add);
        script.runUntil(() -> responses.size() == 2);

        assertThat(responses.getFirst().getError().getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(responses.getLast().hasError()).isFalse();
        assertThat(responses.getLast().getPosition()).isEqualTo(2);
    }

    @Test
    void leaderDropsAWriteThatTimesOutBeforeItsEntryCommits() {
        script.dropMessages(ScriptedCluster.SentMessage::isAccepted);

        Response response = script.submit(A, script.createWrite(GROUP_ID)).awaitResponse();
        script.runFor(LEASE_NANOS);

        assertThat(response.getError().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(script.describeReplica(GROUP_ID, A).getWaitingRequestCount()).isZero();
    }
}
