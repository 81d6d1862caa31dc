package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Schedules in which the controller does not hear from nodes of a site, although they have not failed by themselves. */
class AbsenceScenarioTest {
    private static final long REPLACEMENT_NANOS = 15 * LEASE_NANOS;

    private final ScriptedCluster script = new ScriptedCluster(
            ScriptedCluster.createTiming(Duration.ofNanos(REPLACEMENT_NANOS), Timing.DEFAULT.scrubInterval()),
            List.of(2, 2, 2));

    @BeforeEach
    void startNodes() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
    }

    @Test
    void replacementDelayStartsAgainWhenTheFirstNodeOfASiteReturns() {
        List<Runnable> restarts = script.cluster.getMachines(List.of(C)).stream()
                .map(Machine::killProcess)
                .toList();
        script.runFor(2 * REPLACEMENT_NANOS);

        restarts.getFirst().run();

        script.runFor(REPLACEMENT_NANOS / 2);
        assertThat(getShardMap().getVersion()).isOne();
        script.runFor(REPLACEMENT_NANOS);
        assertThat(getShardMap().getMembersList())
                .filteredOn(member -> member.getState() == MemberState.ABSENT)
                .extracting(Member::getNodeName)
                .containsExactly("c2");
    }

    @Test
    void restartsOfTheControllerDoNotRestartTheReplacementDelay() {
        Runnable _ = script.cluster.getMachines(List.of(C)).getLast().killProcess();

        for (int round = 0; round < 3; round++) {
            script.runFor(REPLACEMENT_NANOS * 4 / 5);
            Runnable restart =
                    script.cluster.findVoter(ShardRecords.SYSTEM_GROUP_ID, A).killProcess();
            script.runFor(2 * LEASE_NANOS);
            restart.run();
        }

        assertThat(getShardMap().getMembersList())
                .filteredOn(member -> member.getState() == MemberState.ABSENT)
                .extracting(Member::getNodeName)
                .containsExactly("c2");
    }

    @Test
    void failedLinkFromTheControllersSiteMovesNoShard() {
        cutLink();

        script.runFor(3 * REPLACEMENT_NANOS);

        assertThat(getShardMap().getVersion()).isOne();
    }

    @Test
    void failedLinksFromTheControllerToNodesThatAreNotItsPeersMoveNoShard() {
        List<Integer> systemIds = ShardRecords.getSystemShard(getShardMap()).getMemberIdsList();
        script.addRule(LinkRule.cutLinks((sender, receiver) -> {
            List<Integer> endIds =
                    List.of(sender.getData().getMemberId(), receiver.getData().getMemberId());
            return endIds.contains(systemIds.get(A)) && !systemIds.containsAll(endIds);
        }));

        script.runFor(3 * REPLACEMENT_NANOS);

        assertThat(getShardMap().getMembersList()).extracting(Member::getState).containsOnly(MemberState.ACTIVE);
        assertThat(getShardMap().getVersion()).isOne();
    }

    @Test
    void emptyNodesRejoinOverAFailedLinkFromTheControllersSite() {
        cutLink();
        script.runFor(2 * LEASE_NANOS);

        script.cluster
                .getMachines(List.of(C))
                .forEach(machine -> machine.getData().wipeDisks().run());
        script.runFor(10 * LEASE_NANOS);

        assertThat(getShardMap().getLastMemberId()).isEqualTo(8);
        assertThat(getShardMap().getShardsList()).allMatch(shard -> shard.getJoinsCount() == 0);
    }

    private void cutLink() {
        script.addRule(LinkRule.cutLinks((sender, receiver) ->
                List.of(sender.getSite(), receiver.getSite()).containsAll(List.of(A, C))));
    }

    private ShardMap getShardMap() {
        return script.cluster.getMembership().getLatestMap();
    }
}
