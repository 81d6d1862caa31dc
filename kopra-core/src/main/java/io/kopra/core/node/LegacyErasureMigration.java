package io.kopra.core.node;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import io.kopra.core.coordinator.PeerRecords;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.model.Placements;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.Placement;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Scans a data directory's headers once, and removes the deleted data that release 0.2.0 may have kept: transaction results,
 * a group's dead letters from itself, and the rows of unfinished snapshots.
 */
final class LegacyErasureMigration {
    private static final int PAGE_HEADERS = 4096;
    private static final int PAGE_GROUPS = 128;

    /** {@code nextKey} is empty after the last page. */
    private record Page(List<String> groupIds, ByteString nextKey) {}

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final ReplicaCache replicas;
    private final PeerRecords peerRecords;
    private final Consumer<Replica> partialRowDropper;
    private final BiConsumer<Call, Consumer<Response>> callSubmitter;
    private boolean isStarted;
    private int pendingGroupCount;

    LegacyErasureMigration(
            NodeRuntime runtime,
            LocalVoter localVoter,
            ReplicaCache replicas,
            PeerRecords peerRecords,
            Consumer<Replica> partialRowDropper,
            BiConsumer<Call, Consumer<Response>> callSubmitter) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.replicas = replicas;
        this.peerRecords = peerRecords;
        this.partialRowDropper = partialRowDropper;
        this.callSubmitter = callSubmitter;
    }

    void runTick() {
        if (!isStarted && !peerRecords.hasCollectedLeftovers()) {
            isStarted = true;
            replicas.storeAllReplicas(() -> scanPage(ByteString.EMPTY));
        }
    }

    private void scanPage(ByteString startKey) {
        int site = localVoter.getSite();
        runtime.queryStore(snapshot -> readPage(snapshot, startKey, site), page -> {
            pendingGroupCount = page.groupIds().size() + 1;
            page.groupIds().forEach(groupId -> visitGroup(groupId, true, () -> finishGroup(page)));
            finishGroup(page);
        });
    }

    private static Page readPage(StoreSnapshot snapshot, ByteString startKey, int site) {
        List<ByteString> keys = new ArrayList<>();
        List<GroupHeader> headers = new ArrayList<>();
        snapshot.scanRange(Table.HEADERS, startKey, StoreKeys.GROUP_END, false, (key, value) -> {
            headers.add(StoredMessages.parseMessage(GroupHeader.parser(), value));
            return keys.add(key) && keys.size() < PAGE_HEADERS;
        });
        List<String> groupIds = new ArrayList<>();
        for (int index = 0; index < keys.size(); index++) {
            if (mayHaveLeftovers(snapshot, keys.get(index), headers.get(index), site)) {
                groupIds.add(StoreKeys.parseGroupId(keys.get(index)));
            }
            if (groupIds.size() == PAGE_GROUPS || index + 1 == PAGE_HEADERS) {
                return new Page(groupIds, StoreKeys.createSuccessorKey(keys.get(index)));
            }
        }
        return new Page(groupIds, ByteString.EMPTY);
    }

    private static boolean mayHaveLeftovers(StoreSnapshot snapshot, ByteString groupKey, GroupHeader header, int site) {
        if (!header.getLacksRows()) {
            return header.getState().hasLastDeletion();
        }
        Placement placement = header.getState().getPlacement();
        List<ByteString> rowKeys = new ArrayList<>();
        if (!Placements.isRowSite(placement, site) && placement.getReplicaChangePosition() > 1) {
            snapshot.scanRows(
                    groupKey,
                    ByteString.EMPTY,
                    StoreKeys.GROUP_END,
                    false,
                    ReadMode.UNCACHED,
                    (key, _) -> !rowKeys.add(key));
        }
        return !rowKeys.isEmpty();
    }

    private void visitGroup(String groupId, boolean isFirstCall, Runnable onFinished) {
        replicas.withReplica(groupId, replica -> {
            if (localVoter.findVoters(replica) == null) {
                onFinished.run();
            } else if (!replica.hasRows()) {
                partialRowDropper.accept(replica);
                onFinished.run();
            } else {
                repeatErasure(groupId, isFirstCall, onFinished);
            }
        });
    }

    private void repeatErasure(String groupId, boolean isFirstCall, Runnable onFinished) {
        Call.Builder call = Call.newBuilder();
        call.getRequestBuilder().setGroupId(groupId);
        call.getErasureRepairBuilder().setIsRestart(isFirstCall);
        callSubmitter.accept(call.build(), response -> {
            if (response.hasError()) {
                // Only a response with a position shows that the restart has been evaluated.
                boolean isUnfinished =
                        response.getError().getCode() == ErrorCode.OUTCOME_UNKNOWN && response.getPosition() != 0;
                runtime.timers()
                        .scheduleAfter(
                                runtime.intervals().leaseNanos(),
                                () -> visitGroup(groupId, isFirstCall && !isUnfinished, onFinished));
            } else {
                onFinished.run();
            }
        });
    }

    private void finishGroup(Page page) {
        if (--pendingGroupCount > 0) {
            return;
        }
        if (page.nextKey().isEmpty()) {
            peerRecords.recordCollectedLeftovers();
        } else {
            scanPage(page.nextKey());
        }
    }
}
