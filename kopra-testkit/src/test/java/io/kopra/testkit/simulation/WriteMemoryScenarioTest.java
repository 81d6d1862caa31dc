package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.Mutations;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Response;
import io.kopra.core.execution.MeteredReader;
import io.kopra.core.proto.Call;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Schedules in which a leader could hold writes that no budget counts. */
class WriteMemoryScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void smallMessageOfManyStepsWaitsForAPermitForLargeWrites() {
        script.createGroups(List.of("busy", "receiver"));
        ActionRegistry registry = script.testbed.registry();
        Action slowAction = registry.createAction(null, List.of(), List.of(), 0, LEASE_NANOS / 4);
        List<Response> largeResponses = new ArrayList<>();
        Call largeCall = Call.newBuilder()
                .setRequest(script.createWrite("busy", slowAction))
                .setExpansionBytes(MeteredReader.SMALL_JOB_BYTES)
                .build();
        script.getMachine(A).submitCall(largeCall, largeResponses::add);
        Mutation delete = Mutations.createDelete(Ledger.SCRATCH_PREFIX.bytes());
        Action message = registry.createAction(null, Collections.nCopies(2_000, delete), List.of(), 0, 0);
        Action sender = registry.createAction(new Action.Send(List.of("receiver"), message, false));
        script.sentMessages.clear();

        script.awaitSuccesses(List.of(script.submit(A, script.createWrite(GROUP_ID, sender))));
        script.runFor(LEASE_NANOS);

        assertThat(largeResponses).singleElement().matches(response -> !response.hasError());
        assertThat(script.sentMessages.stream()
                        .filter(ScriptedCluster.SentMessage::isAccept)
                        .map(sent -> sent.body().groupId())
                        .distinct())
                .containsExactly(GROUP_ID, "busy", "receiver");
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
        // The safety checks know only deliveries that a sender has enqueued.
        script.cluster.removeObserver(script.testbed.checker());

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
