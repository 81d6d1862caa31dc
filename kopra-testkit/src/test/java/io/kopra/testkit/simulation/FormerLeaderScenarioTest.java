package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.core.model.NodeSettings.ReadPolicy;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Without read leases, a new leader commits before the former one has heard of it. */
class FormerLeaderScenarioTest {
    private final ScriptedCluster script = new ScriptedCluster(
            Timing.DEFAULT, new ClusterSettings.Topology(List.of(1, 1, 1, 1, 1), 0, 4), 1 << 20, ReadPolicy.QUORUM);

    @Test
    void formerLeaderSendsNoReservationWithItsOlderPosition() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.createGroups(List.of(GROUP_ID));
        CommitRequest.Builder move =
                script.testbed.client().createCommit(script.testbed.registry().allocateId());
        move.getSetPlacementBuilder().setHomeSite("b").addAllFullSites(List.of("a", "b", "c"));
        script.awaitSuccesses(List.of(
                script.execute(A, script.createRequest(GROUP_ID).setCommit(move).build())));
        Runnable heal = script.dropMessages(
                sent -> sent.receiverSite() == A && sent.body().groupId().equals(GROUP_ID));
        long position = script.awaitSuccesses(List.of(script.execute(B, script.createWrite(GROUP_ID))))
                .getFirst()
                .getPosition();
        Request.Builder staleCommit = script.createWrite(GROUP_ID).toBuilder();
        staleCommit.getCommitBuilder().setBasePosition(0).setRequestsTurn(true);
        List<Response> responses = new ArrayList<>();

        script.testbed.client().submitCopy(script.getMachine(A), staleCommit.build(), 3 * LEASE_NANOS, responses::add);
        script.runFor(LEASE_NANOS / 10);
        heal.run();
        script.runUntil(() -> !responses.isEmpty());

        assertThat(responses.getFirst().getError().getCode()).isEqualTo(ErrorCode.STALE_POSITION);
        assertThat(responses.getFirst().getPosition()).isGreaterThanOrEqualTo(position);
    }
}
