package io.kopra.core.membership;

import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.BackupChange;
import io.kopra.api.proto.BackupState;
import io.kopra.api.proto.BackupStateOrBuilder;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ClusterVersions;
import java.util.ArrayList;
import java.util.List;

/** Starts and ends backups and cluster restores in the shard map, and ends a backup whose command has stopped. */
final class BackupChanges {
    private static final int MAX_RECENT_CUT_COUNT = 256;
    private static final int MAX_REPOSITORY_COUNT = 16;

    private BackupState observedState = BackupState.getDefaultInstance();
    private long observedNanos;

    /**
     * Returns the map after {@code change}, which is {@code shardMap} itself if that already reflects it.
     *
     * @throws KopraException with {@code INVALID_REQUEST} and the reason, if the change is refused
     */
    static ShardMap applyChange(ShardMap shardMap, BackupChange change) {
        BackupState state = shardMap.getBackup();
        long version = shardMap.getVersion() + 1;
        boolean ownsCut = state.getCutEpoch() != 0 && state.getCutRunId() == change.getRunId();
        boolean ownsRestore = state.getGeneration() != 0 && state.getRestoreRunId() == change.getRunId();
        BackupState.Builder next = state.toBuilder();
        switch (change.getKind()) {
            case START_CUT -> {
                requireTrue(
                        !state.getIsRestoring(),
                        "A restore of the cluster is unfinished; finish it, or run `kopra backup cancel`");
                requireTrue(
                        ownsCut || state.getCutEpoch() == 0,
                        "Another backup is running; if its command has stopped, run `kopra backup cancel`");
                if (!ownsCut) {
                    countStart(next, change).setCutEpoch(version).setCutRunId(change.getRunId());
                    recordCut(next);
                }
            }
            case RENEW_CUT -> {
                if (ownsCut) {
                    next.setCutRenewalCount(state.getCutRenewalCount() + 1);
                }
            }
            case END_CUT -> {
                if (ownsCut) {
                    clearCut(next);
                    if (change.getFinishedBackupMillis() != 0) {
                        next.setLastBackupMillis(change.getFinishedBackupMillis());
                        if (change.getRepositoryHash() != 0
                                && shardMap.getClusterVersion() >= ClusterVersions.RELEASE_0_7) {
                            recordRepository(next, change.getRepositoryHash());
                        }
                    }
                }
            }
            case START_RESTORE -> {
                if (!ownsRestore) {
                    clearCut(countStart(next, change))
                            .setGeneration(version)
                            .setRestoreRunId(change.getRunId())
                            .setIsRestoring(true);
                }
            }
            case FINISH_RESTORE -> {
                requireTrue(
                        ownsRestore,
                        "The restore was cancelled, another restore has replaced it, or `kopra node recover` has interrupted it");
                next.setIsRestoring(false);
            }
            case CANCEL -> {
                checkNoLaterStart(state, change);
                clearCut(next);
                if (state.getIsRestoring()) {
                    next.setIsRestoring(false).clearRestoreRunId();
                }
                // A restore that cancels itself has a run id. A repeated request does not count again.
                if (change.getRunId() == 0
                        && change.getObservedState().getCancelCount() == state.getCancelCount()
                        && shardMap.getClusterVersion() >= ClusterVersions.RELEASE_0_7) {
                    next.setCancelCount(state.getCancelCount() + 1);
                }
            }
            case READ -> {}
            case UNRECOGNIZED -> requireTrue(false, "Unknown kind of backup change: " + change.getKindValue());
        }
        return next.build().equals(state)
                ? shardMap
                : shardMap.toBuilder().setVersion(version).setBackup(next).build();
    }

    /**
     * Amends the map that starts a recovery, which may empty groups that a run has passed. The cut ends. An unfinished
     * restore loses its run id, so deliveries stay stopped, and a resume starts a new generation.
     */
    static ShardMap interruptRuns(ShardMap shardMap) {
        BackupState.Builder next = clearCut(shardMap.getBackup().toBuilder());
        if (next.getIsRestoring()) {
            next.clearRestoreRunId();
        }
        return shardMap.toBuilder().setBackup(next).build();
    }

    /** Returns the map without its cut if this instance has seen no renewal for {@link Limits#BACKUP_CUT_TIMEOUT}. */
    ShardMap endExpiredCut(ShardMap shardMap, long nowNanos) {
        BackupState state = shardMap.getBackup();
        if (!state.equals(observedState)) {
            observedState = state;
            observedNanos = nowNanos;
        }
        if (state.getCutEpoch() == 0 || nowNanos - observedNanos < Limits.BACKUP_CUT_TIMEOUT.toNanos()) {
            return shardMap;
        }
        return applyChange(
                shardMap,
                BackupChange.newBuilder()
                        .setKind(BackupChange.Kind.END_CUT)
                        .setRunId(state.getCutRunId())
                        .build());
    }

    private static BackupState.Builder countStart(BackupState.Builder state, BackupChange change) {
        checkNoLaterStart(state, change);
        return state.setStartCount(state.getStartCount() + 1);
    }

    /** A delayed copy of a request must not affect a run that its sender has not seen. */
    private static void checkNoLaterStart(BackupStateOrBuilder state, BackupChange change) {
        requireTrue(
                change.getObservedState().getStartCount() == state.getStartCount(),
                "Another backup or restore has started meanwhile");
    }

    private static void recordCut(BackupState.Builder state) {
        List<Long> runIds =
                List.copyOf(state.addRecentCutRunIds(state.getCutRunId()).getRecentCutRunIdsList());
        state.clearRecentCutRunIds()
                .addAllRecentCutRunIds(
                        runIds.subList(Math.max(0, runIds.size() - MAX_RECENT_CUT_COUNT), runIds.size()));
    }

    private static void recordRepository(BackupState.Builder state, long repositoryHash) {
        List<Long> hashes = new ArrayList<>(state.getRepositoryHashesList());
        hashes.removeIf(hash -> hash == repositoryHash);
        hashes.add(repositoryHash);
        state.clearRepositoryHashes()
                .addAllRepositoryHashes(
                        hashes.subList(Math.max(0, hashes.size() - MAX_REPOSITORY_COUNT), hashes.size()));
    }

    private static BackupState.Builder clearCut(BackupState.Builder state) {
        return state.clearCutEpoch().clearCutRunId().clearCutRenewalCount();
    }

    private static void requireTrue(boolean isAllowed, String refusal) {
        if (!isAllowed) {
            throw new KopraException(ErrorCode.INVALID_REQUEST, refusal);
        }
    }
}
