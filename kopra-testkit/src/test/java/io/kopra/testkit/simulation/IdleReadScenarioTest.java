package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.core.read.SimpleRead;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.SimulatedConnection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Current reads of a group that has no replica on its leader's heap. */
class IdleReadScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();
    private final SimulatedConnection connection = new SimulatedConnection(script.cluster);
    private long lastRequestId;

    @BeforeEach
    void evictGroup() {
        script.createGroups(ScriptedCluster.listGroupIds(40));
        for (int count = 0; count < 8; count++) {
            readGroup(ScriptedCluster.listGroupIds(1).getFirst());
            script.commitWrites(A, ScriptedCluster.listGroupIds(40), 1);
            script.runFor(LEASE_NANOS / 4);
        }
        long idleReadCount = script.getCounter(A, "idle_group_reads");
        assertThat(readGroup(GROUP_ID).getPosition()).isEqualTo(1);
        assertThat(script.getCounter(A, "idle_group_reads")).isEqualTo(idleReadCount + 1);
    }

    @Test
    void declinesCallerWithAnotherPrefix() {
        List<Call> calls = new ArrayList<>();
        script.cluster.addObserver(new ClusterObserver() {
            @Override
            public void onCallSubmitted(Machine machine, Call call) {
                calls.add(call);
            }
        });
        readGroup(GROUP_ID);
        byte[] request = calls.getFirst().getRequest().toByteArray();
        List<SimpleRead> reads = List.of(SimpleRead.tryDecodeRequest(request, 0, request.length));
        List<Boolean> wereServed = new ArrayList<>();
        for (String prefix : List.of(GROUP_ID, "other/")) {
            Call caller = calls.getFirst().toBuilder().setGroupPrefix(prefix).build();
            script.getMachine(A)
                    .runOnNode(node -> node.serveSimpleReads(
                            caller, reads, (_, responses) -> wereServed.add(responses.getFirst() != null)));
        }
        script.runUntil(() -> wereServed.size() == 2);
        assertThat(wereServed).containsExactly(true, false);
    }

    @Test
    void servesNoStaleHeaderAfterAnotherSiteHasCommitted() {
        Runnable heal = script.isolateSites(A);
        long position = script.commitWrite(B);
        assertThat(readGroup(GROUP_ID).hasError()).isTrue();
        heal.run();
        script.runFor(2 * LEASE_NANOS);
        assertThat(readGroup(GROUP_ID).getPosition()).isGreaterThanOrEqualTo(position);
        script.auditCluster();
    }

    private Response readGroup(String groupId) {
        Call.Builder call = Call.newBuilder()
                .setRequest(script.createRead(groupId).toBuilder().setRequestId(++lastRequestId));
        List<Response> responses = new ArrayList<>();
        script.getMachine(A).submitCall(call, connection, responses::add);
        script.runUntil(() -> !responses.isEmpty());
        return responses.getFirst();
    }
}
