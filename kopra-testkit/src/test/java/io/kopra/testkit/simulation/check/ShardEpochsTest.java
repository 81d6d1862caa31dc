package io.kopra.testkit.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Backfill;
import io.kopra.api.proto.ShardMap;
import io.kopra.testkit.simulation.cluster.TestClusters;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardEpochsTest {
    private final ShardMap firstMap =
            TestClusters.createCluster().getMembership().getLatestMap();
    private final ShardEpochs epochs = new ShardEpochs(firstMap.getShards(0), _ -> false);

    /** Seed 93002410. A lost map has version 9, and version 5 replaces member 3 in its site. */
    @ParameterizedTest
    @CsvSource({"true, true, true", "true, false, false", "false, true, false"})
    void siteLosesItsCopyInAnEarlierVersionOnlyByAnEvictionInANewEpoch(
            boolean isEvicted, boolean hasNewEpoch, boolean expectsLostCopy) {
        epochs.addRecordOfMap(firstMap.toBuilder().setVersion(9).build(), 0);
        ShardMap.Builder shardMap = firstMap.toBuilder().setVersion(5).setLastMemberId(4);
        shardMap.addMembers(firstMap.getMembers(2).toBuilder().setMemberId(4));
        if (isEvicted) {
            shardMap.removeMembers(2);
        }
        Backfill backfill = Backfill.newBuilder().setSite(2).setJoinEpoch(5).build();
        shardMap.getShardsBuilder(0)
                .setEpoch(hasNewEpoch ? 5 : firstMap.getShards(0).getEpoch())
                .setMemberIds(2, 4)
                .addBackfills(backfill);

        epochs.addRecordOfMap(shardMap.build(), 0);

        assertThat(epochs.hasLostCopy(backfill)).isEqualTo(expectsLostCopy);
    }
}
