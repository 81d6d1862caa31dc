package io.kopra.core.membership.startup;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.PeerRecord;
import io.kopra.core.proto.Run;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunsTest {
    /** Incarnation 5 ended at batch 100, and incarnation 6 has reached batch 200. Older ones are forgotten. */
    private static final NodeRecord OWN_RECORD = NodeRecord.newBuilder()
            .setMemberId(1)
            .setIncarnation(6)
            .addRuns(Run.newBuilder().setIncarnation(5).setRunId(55).setPreviousSequence(40))
            .addRuns(Run.newBuilder().setIncarnation(6).setRunId(66).setPreviousSequence(100))
            .build();

    @ParameterizedTest
    @CsvSource({
        "0, 0, 0, false",
        "4, 44, 30, false",
        "5, 55, 100, false",
        "6, 66, 200, false",
        "5, 55, 101, true",
        "6, 66, 201, true",
        "6, 61, 150, true",
        "7, 77, 0, true"
    })
    void findsALossOnlyIfThePeerHasSeenWhatTheDiskLacks(int incarnation, long runId, long sequence, boolean isLoss) {
        PeerRecord seen = PeerRecord.newBuilder()
                .setMemberId(1)
                .setIncarnation(incarnation)
                .setRunId(runId)
                .setSyncedSequence(sequence)
                .build();
        assertThat(Runs.findLoss(OWN_RECORD, 200, seen, "b1:1") != null).isEqualTo(isLoss);
    }

    @ParameterizedTest
    @CsvSource({
        "66, 200, INTACT",
        "66, 199, INTACT",
        "66, 201, BEHIND",
        "77, 150, BEHIND",
        "55, 100, UNKNOWN",
        "0, 0, UNKNOWN"
    })
    void trustsOnlyAWatermarkOfTheLatestIncarnation(long runId, long sequence, Runs.WatermarkResult expected) {
        assertThat(Runs.checkWatermark(OWN_RECORD, 200, runId, sequence)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"101, 100, INTACT", "101, 101, UNKNOWN", "102, 100, UNKNOWN"})
    void trustsAnEarlierWatermarkIfLaterIncarnationsOnlySavedThemselves(
            long lastSequence, long provenSequence, Runs.WatermarkResult expected) {
        assertThat(Runs.checkWatermark(OWN_RECORD, lastSequence, 55, provenSequence))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"a2:1, false, 0, true", "a1:1, false, 0, false", "a2:1, true, 0, false", "a2:1, false, 1, false"})
    void dataOfARemovedMemberIsRedundantOnlyAfterAWholeCopy(
            String newAddress, boolean isRebuilding, int recoveryCount, boolean expected) {
        ShardMap previous = ShardMap.newBuilder()
                .addMembers(Member.newBuilder().setMemberId(1).setAddress("a1:1"))
                .addShards(Shard.newBuilder().addMemberIds(1))
                .build();
        ShardMap.Builder next = ShardMap.newBuilder()
                .addMembers(Member.newBuilder().setMemberId(2).setAddress(newAddress))
                .addShards(Shard.newBuilder().addMemberIds(2).setRecoveryCount(recoveryCount));
        if (isRebuilding) {
            next.getShardsBuilder(0).setJoiningSites(1).addJoinsBuilder().setEpoch(3);
        }

        assertThat(isDataRedundant(OWN_RECORD, previous, next.build())).isEqualTo(expected);
        assertThat(isDataRedundant(OWN_RECORD, previous, previous)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, false"})
    void findsALossIfAMapMakesTheMemberAVoterWithoutItsCopy(long copiedJoinEpoch, boolean isLoss) {
        ShardMap voting = ShardMap.newBuilder()
                .addMembers(Member.newBuilder().setMemberId(1))
                .addShards(Shard.newBuilder().addMemberIds(1))
                .build();
        ShardMap.Builder joining = voting.toBuilder();
        joining.getShardsBuilder(0).setJoiningSites(1).addJoinsBuilder().setEpoch(3);

        assertThat(Runs.findLossInMap(OWN_RECORD, joining.build(), voting, Map.of(0, copiedJoinEpoch)) != null)
                .isEqualTo(isLoss);
    }

    @ParameterizedTest
    @CsvSource({"4, false", "5, true"})
    void dataIsRedundantOnlyUnderAMapThatKnowsEveryEarlierMemberId(int lastMemberId, boolean expected) {
        ShardMap previous = ShardMap.newBuilder()
                .addMembers(Member.newBuilder().setMemberId(5).setAddress("a2:1"))
                .addShards(Shard.newBuilder().addMemberIds(5))
                .setLastMemberId(5)
                .build();
        ShardMap next = ShardMap.newBuilder()
                .addMembers(Member.newBuilder().setMemberId(1).setAddress("a1:1"))
                .addShards(Shard.newBuilder().addMemberIds(1))
                .setLastMemberId(lastMemberId)
                .build();

        assertThat(isDataRedundant(OWN_RECORD.toBuilder().setMemberId(5).build(), previous, next))
                .isEqualTo(expected);
    }

    /** The member's last map is from the recovery if {@code voterId} is 1, and otherwise from after its release. */
    @ParameterizedTest
    @CsvSource({"1, false, false", "2, true, false", "2, false, true"})
    void dataThatARecoveryHasReleasedIsNotRedundant(int voterId, boolean keepsRecoveredData, boolean expected) {
        ShardMap previous = ShardMap.newBuilder()
                .addMembers(
                        Member.newBuilder().setMemberId(1).setAddress("a1:1").setKeepsRecoveredData(keepsRecoveredData))
                .addShards(Shard.newBuilder()
                        .addMemberIds(voterId)
                        .setRecoveryCount(1)
                        .setIsRecovering(voterId == 1))
                .build();
        ShardMap next = ShardMap.newBuilder()
                .addMembers(Member.newBuilder().setMemberId(2).setAddress("a2:1"))
                .addShards(Shard.newBuilder().addMemberIds(2).setRecoveryCount(1))
                .build();

        assertThat(isDataRedundant(OWN_RECORD, previous, next)).isEqualTo(expected);
    }

    @Test
    void dataOfAnAbandonedMemberIsNeverRedundant() {
        ShardMap previous = ShardMap.newBuilder()
                .addMembers(
                        Member.newBuilder().setMemberId(1).setAddress("a1:1").setIsAbandoned(true))
                .addShards(Shard.newBuilder().addMemberIds(1))
                .build();
        ShardMap next = ShardMap.newBuilder()
                .addMembers(Member.newBuilder().setMemberId(2).setAddress("a2:1"))
                .addShards(Shard.newBuilder().addMemberIds(2))
                .build();

        assertThat(isDataRedundant(OWN_RECORD, previous, next)).isFalse();
    }

    private static boolean isDataRedundant(NodeRecord own, ShardMap previous, ShardMap next) {
        return Runs.isDataRedundant(own, previous, next, ShardRecords::getGeneration);
    }
}
