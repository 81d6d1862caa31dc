package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Frame;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;

/** A cluster in which maps and probes take relays. With {@code -Dkopra.nodesPerSite=200} it has 1,000 nodes. */
class ScaleScenarioTest {
    private static final int NODES_PER_SITE = Integer.getInteger("kopra.nodesPerSite", 14);
    private static final int SHARD_COUNT = Math.min(4096, 21 * NODES_PER_SITE);

    /** 16 peers, 32 relays, and one subtree. */
    private static final int MAX_RECEIVER_COUNT = 80;

    private static final int MAX_BYTES_PER_VERSION = 200_000;

    private final ScriptedCluster script = new ScriptedCluster(
            ScriptedCluster.createTiming(Duration.ofSeconds(12), Timing.DEFAULT.scrubInterval()),
            Collections.nCopies(5, NODES_PER_SITE),
            1 << 20,
            SHARD_COUNT);
    private final List<String> groupIds = ScriptedCluster.listGroupIds(10 * NODES_PER_SITE);
    private final SetMultimap<Machine, Machine> receiversBySender = HashMultimap.create();
    private final Multiset<Machine> frameSenders = HashMultiset.create();
    private final Multiset<List<Object>> mapBytesBySenderAndVersion = HashMultiset.create();

    @Test
    void mapsAndProbesCostEachNodeLittleWhileARelayIsReplacedAndANodeIsAdded() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.commitWrites(A, groupIds, 1);
        script.runFor(LEASE_NANOS);
        observeFrames();
        script.runFor(3 * LEASE_NANOS);
        int idleReceiverCount = getMaxCount(receiversBySender.keys());
        int idleFrameCount = getMaxCount(frameSenders);
        int meanIdleFrameCount = frameSenders.size() / frameSenders.elementSet().size();

        int subtreeSize = Math.ceilDiv(5 * NODES_PER_SITE, 32);
        Machine relay = script.getMachine(Math.ceilDiv(C * NODES_PER_SITE, subtreeSize) * subtreeSize);
        var _ = relay.killProcess();
        script.runFor(9 * LEASE_NANOS);
        awaitConvergence();
        assertThat(script.changeMembership(
                        A,
                        MembershipChange.newBuilder()
                                .setAdd(script.cluster.addMachine(B).createMember())))
                .isNull();
        awaitConvergence();

        Logger.getGlobal()
                .info(
                        "idle: maxReceiverCount=%d, maxFrameCount=%d, meanFrameCount=%d; maxBytesPerVersion=%d, mapBytes=%d, version=%d"
                                .formatted(
                                        idleReceiverCount,
                                        idleFrameCount,
                                        meanIdleFrameCount,
                                        getMaxCount(mapBytesBySenderAndVersion),
                                        getLatestMap().getSerializedSize(),
                                        getLatestMap().getVersion()));
        assertThat(idleReceiverCount).isLessThanOrEqualTo(Math.min(MAX_RECEIVER_COUNT, 48 + subtreeSize));
        assertThat(getMaxCount(mapBytesBySenderAndVersion)).isLessThan(MAX_BYTES_PER_VERSION);
        assertThat(getLatestMap().getMembersList())
                .filteredOn(member -> member.getState() != MemberState.ACTIVE)
                .map(Member::getNodeName)
                .containsExactly(relay.getName());
        assertThat(getLatestMap().getShardsList())
                .noneMatch(shard ->
                        ShardRecords.isStoredBy(shard, C, relay.getData().getMemberId()));
        script.commitWrites(B, groupIds, 1);
    }

    private void awaitConvergence() {
        for (int leaseCount = 0; leaseCount == 0 || !ShardMaps.isConverged(getLatestMap()); leaseCount++) {
            assertThat(leaseCount).isLessThan(40);
            script.runFor(LEASE_NANOS);
        }
    }

    private void observeFrames() {
        script.cluster.addObserver(new ClusterObserver() {
            @Override
            public void onFrameSent(Machine sender, Machine receiver, Frame frame) {
                receiversBySender.put(sender, receiver);
                frameSenders.add(sender);
                int rowBytes = ReplicaMessage.decodeMessages(frame).stream()
                        .filter(message -> ShardRecords.isSystemGroup(message.groupId()))
                        .mapToInt(ReplicaMessage::getPayloadBytes)
                        .sum();
                mapBytesBySenderAndVersion.add(
                        List.of(sender, frame.getShardMapVersion()),
                        frame.getShardMap().size() + rowBytes);
            }
        });
    }

    private ShardMap getLatestMap() {
        return script.cluster.getMembership().getLatestMap();
    }

    private static int getMaxCount(Multiset<?> counts) {
        return counts.entrySet().stream()
                .mapToInt(Multiset.Entry::getCount)
                .max()
                .orElseThrow();
    }
}
