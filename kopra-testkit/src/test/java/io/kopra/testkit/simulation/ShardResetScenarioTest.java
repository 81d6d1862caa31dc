package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.MembershipChange;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardResetScenarioTest {
    private final ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(1, 1, 1));

    @BeforeEach
    void startCluster() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.createGroups(List.of(GROUP_ID));
    }

    @Test
    void powerLossKeepsTheResetTokenUntilARollbackIsDeclared() {
        script.cluster.getMachines().stream().map(Machine::cutPower).toList().forEach(Runnable::run);
        script.runFor(10 * LEASE_NANOS);
        assertThat(readResetToken()).isZero();
        long generation =
                script.cluster.getMembership().getLatestMap().getShards(0).getGeneration();
        assertThat(generation).isNotZero();

        assertThat(script.changeMembership(B, MembershipChange.newBuilder().setDeclareRollback(true)))
                .isNull();
        script.awaitSettledMembers();

        assertThat(readResetToken()).isNotZero();
        assertThat(script.cluster.getMembership().getLatestMap().getShardsList())
                .noneMatch(shard -> shard.getGeneration() == generation);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forcedStartChangesTheResetToken(boolean restartsAfterEviction) {
        var _ = script.getMachine(B).killProcess();
        script.getMachine(C).cutPower().run();
        script.runFor(5 * LEASE_NANOS);
        Runnable deliverRequests = script.addRule(transmission -> {
            if (transmission.getFrame().getNodeMessagesList().stream()
                    .anyMatch(message -> message.getGenerationRequest().getToken() != 0)) {
                transmission.dropFrame();
            }
        });
        script.changeMembership(C, MembershipChange.newBuilder().setForceStart(true));
        script.runUntil(() -> script.cluster.getMembership().getLatestMap().getLastMemberId() > 3);
        script.runFor(LEASE_NANOS);
        if (restartsAfterEviction) {
            script.getMachine(C).killProcess().run();
        }

        deliverRequests.run();

        assertThat(readResetToken()).isNotZero();
    }

    @Test
    void restartedVotersServeNoNewTokenWhileAReaderServesTheOldOne() {
        script.makeReader(GROUP_ID, C);
        script.isolateSites(C);
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setDeclareRollback(true)))
                .isNull();
        script.runFor(ScriptedCluster.ROUND_TRIP_NANOS);
        List.of(A, B).forEach(site -> script.getMachine(site).killProcess().run());
        script.runFor(ScriptedCluster.ROUND_TRIP_NANOS);

        assertThat(LongStream.generate(this::readResetToken).limit(1_000).anyMatch(token -> token != 0))
                .isTrue();

        assertThat(script.submit(C, script.createRead(GROUP_ID)).awaitResponse().hasError())
                .isTrue();
    }

    private long readResetToken() {
        return script.awaitSuccesses(List.of(script.execute(A, script.createRead(GROUP_ID))))
                .getFirst()
                .getResetToken();
    }
}
