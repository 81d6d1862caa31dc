package io.kopra.core.node;

import com.google.protobuf.ByteString;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.BackupState;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListGroupsResponse;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Writes;
import io.kopra.core.environment.Environment;
import io.kopra.core.proto.Call;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.runtime.NodeRuntime;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Appends an entry to each group that still has the before-images of an ended backup, which deletes them. The backup's
 * command does that too, but not if it stops, its cut expires, or a restore ends it.
 */
final class BeforeImageCollector {
    /** Times one more than the site's index, so that the command and the earlier sites usually leave nothing to do. */
    private static final Duration SCAN_DELAY = Duration.ofMinutes(5);

    private static final int PAGE_GROUPS = 128;

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final ReplicaCache replicas;
    private final BiConsumer<Call, Consumer<Response>> callSubmitter;

    /** The start count of the map during the last scan that found nothing, or -1. */
    private long cleanStartCount = -1;

    private long idleSinceNanos;
    private boolean isScanning;
    private int pendingGroupCount;

    BeforeImageCollector(
            NodeRuntime runtime,
            LocalVoter localVoter,
            ReplicaCache replicas,
            BiConsumer<Call, Consumer<Response>> callSubmitter) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.replicas = replicas;
        this.callSubmitter = callSubmitter;
        idleSinceNanos = runtime.getNowNanos();
    }

    void runTick() {
        BackupState state = getBackupState();
        if (isScanning || state.getCutEpoch() != 0 || state.getStartCount() == cleanStartCount) {
            idleSinceNanos = runtime.getNowNanos();
        } else if (runtime.getNowNanos() - idleSinceNanos >= (localVoter.getSite() + 1) * SCAN_DELAY.toNanos()) {
            isScanning = true;
            cleanStartCount = state.getStartCount();
            replicas.storeAllReplicas(() -> scanPage(ByteString.EMPTY));
        }
    }

    private void scanPage(ByteString pageToken) {
        ListGroupsRequest request = ListGroupsRequest.newBuilder()
                .setOnlyWithBeforeImages(true)
                .setIncludesDeleted(true)
                .setLimit(PAGE_GROUPS)
                .setPageToken(pageToken)
                .build();
        runtime.queryStore(snapshot -> GroupListing.readPage(snapshot, request), page -> {
            pendingGroupCount = page.getGroupsCount() + 1;
            page.getGroupsList()
                    .forEach(group -> replicas.withReplica(
                            group.getGroupId(), replica -> releaseGroup(replica, () -> finishGroup(page))));
            finishGroup(page);
        });
    }

    private void finishGroup(ListGroupsResponse page) {
        if (--pendingGroupCount > 0) {
            return;
        }
        isScanning = !page.getNextPageToken().isEmpty();
        if (isScanning) {
            scanPage(page.getNextPageToken());
        }
    }

    private void releaseGroup(Replica replica, Runnable onFinished) {
        if (getBackupState().getCutEpoch() != 0
                || !replica.hasRows()
                || !replica.getState().getCut().getHasSavedRows()
                || localVoter.findVoters(replica) == null) {
            onFinished.run();
            return;
        }
        // The next scan confirms the release, or repeats it.
        cleanStartCount = -1;
        Environment environment = runtime.environment();
        Call.Builder call = Call.newBuilder();
        call.getRequestBuilder()
                .setGroupId(replica.getGroupId())
                .getCommitBuilder()
                .setTransactionId(TransactionId.generateId(environment.clock().getWallMillis(), environment.random())
                        .bytes())
                // A resend appends an entry although it writes nothing.
                .setIsResend(true)
                .setWrites(Writes.getDefaultInstance());
        callSubmitter.accept(call.build(), _ -> onFinished.run());
    }

    private BackupState getBackupState() {
        return localVoter.topology().getShardMap().getBackup();
    }
}
