package io.kopra.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.replica.StoreKeys;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the simulator permits after a recovery or a loss of maps, in a cluster of three members and two shards. */
class LostMapRulesTest implements ClusterObserver {
    private final SimulatedCluster cluster = TestClusters.createCluster();
    private final Machine machine = cluster.getMachines().getFirst();
    private final LossTracker tracker = cluster.getLossTracker();
    private final ShardMap firstMap = cluster.getMembership().getLatestMap();
    private final List<Integer> requestedShards = new ArrayList<>();
    private final List<Integer> committedShards = new ArrayList<>();
    private final List<WipeCause> wipeCauses = new ArrayList<>();

    @BeforeEach
    void startCluster() {
        cluster.startNodes();
        cluster.addObserver(this);
    }

    @Override
    public void onResetRequested(int shard) {
        requestedShards.add(shard);
    }

    @Override
    public void onResetCommitted(int shard) {
        committedShards.add(shard);
    }

    @Override
    public void onDisksWiped(Machine wipedMachine, WipeCause cause) {
        wipeCauses.add(cause);
    }

    /** Seed 92000508. */
    @Test
    void recoveryMayResetOnlyTheShardThatLosesItsMajorityInALaterMap() {
        declareLost(2);
        assertThat(requestedShards).isEmpty();
        ShardMap.Builder laterMap = firstMap.toBuilder().setVersion(2);
        laterMap.getShardsBuilder(1).addBackfillsBuilder().setSite(2);

        tracker.recordLatestMap(laterMap.build(), createRecoveryMap(3, 7));

        assertThat(requestedShards).containsExactly(1);
        assertThat(committedShards).isEmpty();
    }

    /** Seed 93002683. */
    @Test
    void recoveryNeedsANewTokenUnlessItReturnsWithALostMap() {
        declareLost(2, 3);
        tracker.recordLatestMap(firstMap, createRecoveryMap(2, 7));
        assertThat(committedShards).containsExactly(0, 1);
        declareLost(2, 3);

        tracker.recordLatestMap(firstMap, createRecoveryMap(3, 7));
        assertThat(committedShards).containsExactly(0, 1);

        tracker.recordLatestMap(firstMap, createRecoveryMap(4, 8));
        assertThat(committedShards).containsExactly(0, 1, 0, 1);
    }

    /** Seed 92000149. Version 3 is the latest map, and names the node as a voter of both shards. */
    @ParameterizedTest
    @CsvSource({"true, true, true", "true, false, false", "false, true, false"})
    void intactNodeMaySetItsDataAsideOnlyIfALostMapHasEndedItsVotes(
            boolean isDiskMapLost, boolean endsVotes, boolean isPermitted) {
        ShardMap.Builder diskMap = firstMap.toBuilder().setVersion(2).setBranchId(7);
        diskMap.getShardsBuilder(0).setMemberIds(0, endsVotes ? 4 : 1);
        WalBatch.Builder batch = WalBatch.newBuilder();
        batch.addMetadataWritesBuilder()
                .setKey(StoreKeys.SHARD_MAP)
                .setValue(diskMap.build().toByteString());
        machine.getData().recordDurableBatch(Integer.MAX_VALUE, batch.build());
        cluster.getMembership().permitMapLoss();
        cluster.getMembership()
                .recordSavedMap(firstMap.toBuilder()
                        .setVersion(3)
                        .setBranchId(isDiskMapLost ? 8 : 7)
                        .build());

        if (isPermitted) {
            machine.getData().handleDataLoss("injected");
            assertThat(wipeCauses).singleElement().matches(cause -> !cause.excusesLoss());
        } else {
            assertThatThrownBy(() -> machine.getData().handleDataLoss("injected"))
                    .hasMessageContaining("although its disk is intact");
        }
    }

    private void declareLost(Integer... memberIds) {
        tracker.recordCommand(
                machine,
                MembershipChange.newBuilder()
                        .setDeclareLost(LostMembers.newBuilder().addAllMemberIds(List.of(memberIds)))
                        .build());
    }

    private ShardMap createRecoveryMap(long version, long resetToken) {
        ShardMap.Builder shardMap = firstMap.toBuilder().setVersion(version);
        shardMap.getShardsBuilderList()
                .forEach(
                        record -> record.setEpoch(version).setIsRecovering(true).setResetToken(resetToken));
        return shardMap.build();
    }
}
