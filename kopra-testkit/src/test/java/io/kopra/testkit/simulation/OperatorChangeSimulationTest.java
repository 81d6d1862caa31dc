package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.MembershipChange.KindCase;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.membership.OperatorChangeChecker;
import io.kopra.core.model.NodeSettings.Timing;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** No operator's change stops a node, whatever state the shard map is in. */
class OperatorChangeSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("kopra.operatorChangeSeeds", 16);

    @Test
    void everyChangeOfEveryMapOfARunIsValidOrRefused() {
        List<KindCase> appliedKinds = LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .boxed()
                .flatMap(seed -> {
                    Simulation simulation = new Simulation(seed);
                    var _ = simulation.runSimulation();
                    OperatorChangeChecker checker = new OperatorChangeChecker();
                    simulation.getCluster().getMembership().listMaps().forEach(checker::checkChanges);
                    return checker.getAppliedKinds().stream();
                })
                .toList();

        assertThat(appliedKinds)
                .contains(KindCase.ADD, KindCase.DRAIN, KindCase.DECOMMISSION, KindCase.REPLACE, KindCase.DECLARE_LOST);
    }

    @Test
    void nodeWithRecoveredDataIsReplacedAgain() {
        ScriptedCluster script = startCluster();
        MoveScript moves = new MoveScript(script);
        Runnable finishJoins = moves.holdJoins();
        moves.replaceNode(A);
        script.runUntil(
                () -> moves.getLatestMap().getShardsList().stream().anyMatch(shard -> shard.getJoinsCount() > 0));
        List.of(B, C)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        MembershipChange.Builder recovery = MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().addMemberIds(2).addMemberIds(3));
        script.runFor(5 * LEASE_NANOS);
        assertThat(script.changeMembership(A, recovery)).isNull();
        finishJoins.run();
        moves.awaitVoter(script.getMachine(B));
        script.runFor(10 * LEASE_NANOS);

        List<ShardMap> maps = script.cluster.getMembership().listMaps();
        assertThat(maps).flatMap(ShardMap::getMembersList).anyMatch(Member::getKeepsRecoveredData);
        maps.forEach(new OperatorChangeChecker()::checkChanges);
    }

    @Test
    void malformedSelectedMapIsRefused() {
        ScriptedCluster script = startCluster();
        ShardMap.Builder selected = script.cluster.getMembership().getLatestMap().toBuilder();
        selected.setVersion(100).setBranchId(1).getShardsBuilder(0).clearMemberIds();

        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setSelectMap(selected)))
                .extracting(RequestError::getCode)
                .isEqualTo(ErrorCode.INVALID_REQUEST);
    }

    private static ScriptedCluster startCluster() {
        ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(1, 1, 1));
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        return script;
    }
}
