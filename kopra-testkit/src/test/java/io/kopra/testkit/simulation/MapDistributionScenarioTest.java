package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static io.kopra.testkit.simulation.ScriptedCluster.ROUND_TRIP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.proto.Frame;
import io.kopra.core.wire.MapDeltas;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Faults in the deltas and relays that carry shard maps and probes. The 36 members form subtrees of two. */
class MapDistributionScenarioTest {
    private final ScriptedCluster script = new ScriptedCluster(
            ScriptedCluster.createTiming(Duration.ofSeconds(12), Timing.DEFAULT.scrubInterval()),
            List.of(12, 12, 12),
            1 << 20,
            24);
    private final MoveScript moves = new MoveScript(script);
    private final Machine relay = script.getMachine(30);
    private final Machine leaf = script.getMachine(31);

    @BeforeEach
    void startNodes() {
        script.cluster.startNodes();
        script.runFor(2 * LEASE_NANOS);
    }

    /** The leaf gets no map from its peers or with a probe. */
    @Test
    void relayPassesANewMapOn() {
        script.addRule(transmission -> {
            if (transmission.getReceiver().equals(leaf)
                    && (!transmission.getSender().equals(relay)
                            || transmission.listMembershipMessages().stream()
                                    .noneMatch(message -> message.hasMapNotice()))) {
                transmission.dropFrame();
            }
        });

        limitReplicas(50);
        script.runFor(2 * ROUND_TRIP_NANOS);

        assertThat(leaf.getShardMap()).isEqualTo(moves.getLatestMap());
    }

    /** The third map undoes the second in a member's record, so the delta from the first omits that record. */
    @Test
    void deltaIsNotAppliedToAMapThatDiffersInAnOmittedPart() {
        Machine moved = script.getMachine(20);
        Member before = moves.getLatestMap().getMembers(20);
        setAddress(
                moved, script.cluster.addMachine(moved.getSite()).createMember().getAddress());
        script.runUntil(() -> getVersion(leaf) == 2);
        List<Frame> frames = new ArrayList<>();
        Runnable heal = script.addRule(transmission -> {
            if (transmission.getReceiver().equals(leaf)) {
                frames.add(transmission.getFrame());
                transmission.dropFrame();
            }
        });
        setAddress(moved, before.getAddress());
        script.runUntil(() -> frames.stream().anyMatch(frame -> frame.getShardMapVersion() == 3));
        ShardMap first = script.cluster.getMembership().listMaps().getFirst();
        Frame frame = frames.getLast().toBuilder()
                .setShardMapBaseVersion(1)
                .setShardMap(MapDeltas.computeDelta(first, moves.getLatestMap()).toByteString())
                .build();

        leaf.runOnNode(node -> node.receiveFrame(frame));
        script.runFor(ROUND_TRIP_NANOS);

        assertThat(getVersion(leaf)).isEqualTo(2);
        heal.run();
        script.runFor(2 * LEASE_NANOS);
        assertThat(leaf.getShardMap()).isEqualTo(moves.getLatestMap());
    }

    @Test
    void nodeThatCanApplyNoDeltaGetsTheWholeMap() {
        script.addRule(transmission -> {
            if (transmission.getReceiver().equals(leaf)
                    && transmission.getFrame().getShardMapBaseVersion() != 0) {
                transmission.replaceFrame(transmission.getFrame().toBuilder()
                        .clearShardMap()
                        .clearShardMapBaseVersion()
                        .build());
            }
        });

        limitReplicas(50);
        script.runFor(2 * LEASE_NANOS);

        assertThat(leaf.getShardMap()).isEqualTo(moves.getLatestMap());
    }

    @Test
    void membersGetNoWholeMapWhileANodeIsRemoved() {
        Machine removed = script.getMachine(20);
        List<Machine> receivers = new ArrayList<>();
        script.cluster.addObserver(new ClusterObserver() {
            @Override
            public void onFrameSent(Machine sender, Machine receiver, Frame frame) {
                if (frame.hasShardMap() && frame.getShardMapBaseVersion() == 0 && !receiver.equals(removed)) {
                    receivers.add(receiver);
                }
            }
        });
        script.cluster.markRetiring(removed);

        commitChange(MembershipChange.newBuilder().setDecommission(removed.getName()));
        script.awaitSettledMembers();

        assertThat(receivers).isEmpty();
    }

    @Test
    void memberThatOnlyItsRelayCannotReachStaysActive() {
        script.addRule(transmission -> {
            if (Set.of(relay, leaf).containsAll(List.of(transmission.getSender(), transmission.getReceiver()))) {
                transmission.dropFrame();
            }
        });

        script.runFor(15 * LEASE_NANOS);

        assertThat(listAbsentNames()).isEmpty();
    }

    @Test
    void onlyAFailedRelayBecomesAbsent() {
        var _ = relay.killProcess();

        script.runFor(15 * LEASE_NANOS);

        assertThat(listAbsentNames()).containsExactly(relay.getName());
    }

    @Test
    void failedMemberBecomesAbsentAlthoughItsRelayAnswers() {
        script.runFor(2 * LEASE_NANOS);
        var _ = leaf.killProcess();

        script.runFor(15 * LEASE_NANOS);

        assertThat(listAbsentNames()).containsExactly(leaf.getName());
    }

    private void limitReplicas(int percent) {
        MembershipChange.Builder change = MembershipChange.newBuilder();
        change.getLimitReplicasBuilder().setSite(1).setShardPercent(percent);
        commitChange(change);
    }

    private void setAddress(Machine machine, String address) {
        commitChange(MembershipChange.newBuilder()
                .setSetAddress(
                        Member.newBuilder().setNodeName(machine.getName()).setAddress(address)));
    }

    private void commitChange(MembershipChange.Builder change) {
        assertThat(script.changeMembership(A, change)).isNull();
    }

    private static long getVersion(Machine machine) {
        return Objects.requireNonNull(machine.getShardMap()).getVersion();
    }

    private List<String> listAbsentNames() {
        return moves.getLatestMap().getMembersList().stream()
                .filter(member -> member.getState() == MemberState.ABSENT)
                .map(Member::getNodeName)
                .toList();
    }
}
