package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.RevokedKey;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.junit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which nodes learn of a revocation. */
class RevocationScenarioTest {
    private static final RevokedKey KEY =
            RevokedKey.newBuilder().setKeyHash("1".repeat(64)).build();

    private final ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(1, 1, 1));

    @BeforeEach
    void startCluster() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
    }

    @Test
    void emptyNodeLearnsTheRevokedKeysBeforeItsAdmission() {
        revokeKey();
        Runnable _ = script.getMachine(B).killProcess();
        script.getMachine(C).getData().wipeDisks().run();
        script.runFor(2 * LEASE_NANOS);

        List<ShardMap> peerMaps = new ArrayList<>();
        script.getMachine(C).runOnNode(node -> peerMaps.add(node.getPeerShardMap()));
        script.runUntil(() -> !peerMaps.isEmpty());

        assertThat(script.getMachine(C).getShardMap()).isNull();
        assertThat(peerMaps.getFirst().getRevokedKeysList()).containsExactly(KEY);
    }

    @Test
    @KnownBug(name = "revocation_is_not_everywhere", failure = "the revoked keys of the isolated node")
    void isolatedNodeRefusesARevokedKey() {
        Runnable _ = script.isolateSites(C);
        script.runFor(2 * LEASE_NANOS);

        revokeKey();

        assertThat(script.getMachine(C).getShardMap().getRevokedKeysList())
                .as("the revoked keys of the isolated node")
                .containsExactly(KEY);
    }

    private void revokeKey() {
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setRevokeKey(KEY)))
                .isNull();
        script.runFor(LEASE_NANOS);
    }
}
