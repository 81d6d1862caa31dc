package io.kopra.core.fork;

import io.kopra.api.proto.Response;
import io.kopra.api.proto.SavedCopy;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.PlacementRefresh;
import io.kopra.core.proto.SavedCopyRecord;
import io.kopra.core.proto.Skip;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.runtime.NodeRuntime;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Takes the rows that the scrubber has rejected out of service at once. They stay in the store until they are saved, which needs
 * free disk space. The group also commits an empty entry, because incremental backups and clients take an unchanged position for
 * unchanged rows. A record in stage {@code REJECTED} resumes both steps after a restart.
 */
public final class RejectedRows {
    private final NodeRuntime runtime;
    private final ReplicaCache replicas;
    private final ReplicaLog replicaLog;
    private final ReplicaSaver saver;
    private final SavedCopies copies;
    private final BiConsumer<Call, Consumer<Response>> callSubmitter;
    private final Consumer<String> pinReleaser;
    private final Map<Long, SavedCopyRecord> rejectionsById = new TreeMap<>();

    /** The rejections whose entry is in flight. */
    private final Set<Long> submittedIds = new HashSet<>();

    public RejectedRows(
            NodeRuntime runtime,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            ReplicaSaver saver,
            SavedCopies copies,
            BiConsumer<Call, Consumer<Response>> callSubmitter,
            Consumer<String> pinReleaser) {
        this.pinReleaser = pinReleaser;
        this.runtime = runtime;
        this.replicas = replicas;
        this.replicaLog = replicaLog;
        this.saver = saver;
        this.copies = copies;
        this.callSubmitter = callSubmitter;
        copies.listRecords(SavedCopyRecord.Stage.REJECTED)
                .forEach(rejection -> rejectionsById.put(rejection.getCopy().getCopyId(), rejection));
    }

    /** Rejects the rows of {@code replica}, which goes on without rows and with {@code keptState}. */
    public void rejectRows(Replica replica, GroupState keptState) {
        SavedCopyRecord rejection = copies.startCopy(
                        replica, SavedCopy.Cause.DIFFERENT_ROWS, replica.getCommitPosition())
                .setStage(SavedCopyRecord.Stage.REJECTED)
                .setRejectedState(Skip.newBuilder()
                        .setPosition(replica.getCommitPosition())
                        .setState(replica.getState()))
                .setNeedsEntry(true)
                .build();
        rejectionsById.put(rejection.getCopy().getCopyId(), rejection);
        copies.saveRecord(rejection);
        pinReleaser.accept(replica.getGroupId());
        // An installed state marks the rows as complete. Both records are in one WAL batch, so no restart separates
        // them.
        if (!replica.getState().equals(keptState)) {
            replicaLog.logRecord(replica, GroupRecord.newBuilder().setInstalledState(keptState));
        }
        replicaLog.logRecord(
                replica, GroupRecord.newBuilder().setDropsRows(true).setKeepsRejectedRows(true));
    }

    public void runTick() {
        for (SavedCopyRecord rejection : List.copyOf(rejectionsById.values())) {
            long rejectionId = rejection.getCopy().getCopyId();
            String groupId = rejection.getCopy().getGroupId();
            if (rejection.getNeedsEntry() && submittedIds.add(rejectionId)) {
                submitEntry(rejectionId, groupId);
            }
            if (rejection.hasRejectedState() && !runtime.isDiskFull()) {
                replicas.withReplica(groupId, replica -> startSave(rejectionId, replica));
            }
        }
    }

    private void submitEntry(long rejectionId, String groupId) {
        Call.Builder call = Call.newBuilder()
                .setPlacementRefresh(PlacementRefresh.newBuilder().setIsForced(true));
        call.getRequestBuilder().setGroupId(groupId);
        callSubmitter.accept(call.build(), response -> {
            if (!response.hasError()) {
                updateRejection(rejectionId, SavedCopyRecord.Builder::clearNeedsEntry);
            }
            runtime.timers().scheduleAfter(runtime.intervals().leaseNanos(), () -> submittedIds.remove(rejectionId));
        });
    }

    private void startSave(long rejectionId, Replica replica) {
        SavedCopyRecord rejection = rejectionsById.getOrDefault(rejectionId, SavedCopyRecord.getDefaultInstance());
        if (!rejection.hasRejectedState() || !saver.canStartSave(replica)) {
            return;
        }
        if (!replica.hasRejectedRows()) {
            // The shard has left this node, or the end of a fork has reset the replica.
            updateRejection(rejectionId, SavedCopyRecord.Builder::clearRejectedState);
            return;
        }
        SavedCopyRecord.Builder record = rejection.toBuilder().clearStage().clearNeedsEntry();
        record.getCopyBuilder().setCopyId(copies.drawCopyId());
        saver.startSave(replica, record, () -> {
            replicaLog.logRecord(replica, GroupRecord.newBuilder().setDropsRows(true));
            updateRejection(rejectionId, SavedCopyRecord.Builder::clearRejectedState);
            return true;
        });
    }

    private void updateRejection(long rejectionId, UnaryOperator<SavedCopyRecord.Builder> update) {
        SavedCopyRecord rejection = update.apply(Objects.requireNonNull(rejectionsById.remove(rejectionId)).toBuilder())
                .build();
        if (rejection.hasRejectedState() || rejection.getNeedsEntry()) {
            rejectionsById.put(rejectionId, rejection);
            copies.saveRecord(rejection);
        } else {
            copies.deleteCopy(rejection);
        }
    }
}
