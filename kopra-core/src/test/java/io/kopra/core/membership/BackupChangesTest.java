package io.kopra.core.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.Limits;
import io.kopra.api.proto.BackupChange;
import io.kopra.api.proto.BackupChange.Kind;
import io.kopra.api.proto.ShardMap;
import org.junit.jupiter.api.Test;

class BackupChangesTest {
    private ShardMap shardMap = ShardMap.newBuilder().setVersion(1).build();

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
