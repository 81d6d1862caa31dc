package io.kopra.core.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.Limits;
import io.kopra.api.proto.BackupChange;
import io.kopra.api.proto.BackupChange.Kind;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.core.model.ClusterVersions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupChangesTest {
    private static final List<String> SITE_NAMES = List.of("a", "b", "c");

    private ShardMap shardMap = ShardMaps.createShardMap(
            "test",
            SITE_NAMES.stream()
                    .map(name -> Site.newBuilder().setName(name).build())
                    .toList(),
            SITE_NAMES.stream()
                    .map(name -> Member.newBuilder()
                            .setSite(SITE_NAMES.indexOf(name))
                            .setNodeName(name + "1")
                            .setAddress(name + "1:1")
                            .build())
                    .toList(),
            1);

    @Test
    void cutExpiresUnlessItIsRenewed() {
        long timeoutNanos = Limits.BACKUP_CUT_TIMEOUT.toNanos();
        BackupChanges controller = new BackupChanges();
        applyChange(Kind.START_CUT, 1);
        assertThat(controller.endExpiredCut(shardMap, 0)).isSameAs(shardMap);
        applyChange(Kind.RENEW_CUT, 1);

        assertThat(controller.endExpiredCut(shardMap, timeoutNanos)).isSameAs(shardMap);
        assertThat(controller
                        .endExpiredCut(shardMap, 2 * timeoutNanos)
                        .getBackup()
                        .getCutEpoch())
                .isZero();
    }

    @Test
    void oneRunAtATimeAndARestoreReplacesAnyOther() {
        applyChange(Kind.START_CUT, 1);
        assertThatThrownBy(() -> applyChange(Kind.START_CUT, 2)).hasMessageContaining("Another backup is running");
        applyChange(Kind.START_RESTORE, 3);
        assertThat(shardMap.getBackup().getCutEpoch()).isZero();
        assertThatThrownBy(() -> applyChange(Kind.START_CUT, 2)).hasMessageContaining("unfinished");
        applyChange(Kind.START_RESTORE, 4);
        assertThatThrownBy(() -> applyChange(Kind.FINISH_RESTORE, 3)).hasMessageContaining("replaced");
    }

    @Test
    void delayedCopyOfAStartHasNoEffect() {
        BackupChange firstStart = applyChange(Kind.START_RESTORE, 1);
        assertThat(BackupChanges.applyChange(shardMap, firstStart)).isSameAs(shardMap);
        applyChange(Kind.START_RESTORE, 2);
        applyChange(Kind.FINISH_RESTORE, 2);

        assertThatThrownBy(() -> BackupChanges.applyChange(shardMap, firstStart))
                .hasMessageContaining("meanwhile");
    }

    @Test
    void delayedCopyOfACancelEndsNoLaterRun() {
        for (Kind start : new Kind[] {Kind.START_RESTORE, Kind.START_CUT}) {
            BackupChange cancel = applyChange(Kind.CANCEL, 0);
            assertThat(BackupChanges.applyChange(shardMap, cancel)).isSameAs(shardMap);
            applyChange(start, 1);

            assertThatThrownBy(() -> BackupChanges.applyChange(shardMap, cancel))
                    .hasMessageContaining("meanwhile");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossOfMembersEndsTheCutIfItStartsARecovery(boolean isMajority) {
        applyChange(Kind.START_CUT, 1);

        declareLost(isMajority ? List.of(2, 3) : List.of(2));

        assertThat(shardMap.getBackup().getCutEpoch() == 0).isEqualTo(isMajority);
    }

    @Test
    void restoreNeedsANewGenerationAfterARecovery() {
        applyChange(Kind.START_RESTORE, 1);
        long generation = shardMap.getBackup().getGeneration();

        declareLost(List.of(2, 3));

        assertThat(shardMap.getBackup().getIsRestoring()).isTrue();
        assertThatThrownBy(() -> applyChange(Kind.FINISH_RESTORE, 1)).hasMessageContaining("node recover");
        applyChange(Kind.START_RESTORE, 1);
        assertThat(shardMap.getBackup().getGeneration()).isGreaterThan(generation);
    }

    @Test
    void cancelCountsOnceAndOnlyFromClusterVersion3() {
        shardMap = shardMap.toBuilder()
                .setClusterVersion(ClusterVersions.RELEASE_0_7 - 1)
                .build();
        applyChange(Kind.CANCEL, 0);
        assertThat(shardMap.getBackup().getCancelCount()).isZero();
        shardMap = shardMap.toBuilder()
                .setClusterVersion(ClusterVersions.RELEASE_0_7)
                .build();

        BackupChange cancel = applyChange(Kind.CANCEL, 0);

        assertThat(BackupChanges.applyChange(shardMap, cancel).getBackup().getCancelCount())
                .isOne();
    }

    @Test
    void finishedRestoreStaysFinishedAfterARecovery() {
        applyChange(Kind.START_RESTORE, 1);
        applyChange(Kind.FINISH_RESTORE, 1);

        declareLost(List.of(2, 3));

        assertThat(shardMap.getBackup().getRestoreRunId()).isEqualTo(1);
    }

    private void declareLost(List<Integer> memberIds) {
        MembershipChange change = MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().addAllMemberIds(memberIds))
                .build();
        shardMap = OperatorChanges.applyChange(shardMap, change, 1, 7);
    }

    private BackupChange applyChange(Kind kind, long runId) {
        BackupChange change = BackupChange.newBuilder()
                .setKind(kind)
                .setRunId(runId)
                .setObservedState(shardMap.getBackup())
                .build();
        shardMap = BackupChanges.applyChange(shardMap, change);
        return change;
    }
}
