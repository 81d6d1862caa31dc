package io.kopra.core.scrub;

import com.google.protobuf.ByteString;
import io.kopra.api.StreamedValue;
import io.kopra.api.TransactionId;
import io.kopra.api.UploadKeys;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.core.environment.Environment;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.GroupState;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transaction.RowSpace;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the expired uploads of each group that the scrubber visits (journal/streamed-values.md). An upload must have
 * expired by the {@link UploadClock} of every storage site, since any of them may have dated it.
 */
public final class UploadCollector {
    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final ReplicaCache replicas;
    private final ValueIndexer valueIndexer;
    private final BiConsumer<Call, Consumer<Response>> callSubmitter;

    public UploadCollector(
            NodeRuntime runtime,
            LocalVoter localVoter,
            ReplicaCache replicas,
            ValueIndexer valueIndexer,
            BiConsumer<Call, Consumer<Response>> callSubmitter) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.replicas = replicas;
        this.valueIndexer = valueIndexer;
        this.callSubmitter = callSubmitter;
    }

    /**
     * Deletes one upload at a time, among those that have also expired at {@code otherWallMillis}. After a failure, the
     * rest waits for the next visit.
     */
    void collectUploads(Replica replica, long otherWallMillis, Runnable onFinished) {
        String groupId = replica.getGroupId();
        findExpiredUpload(replica, otherWallMillis, uploadId -> {
            if (uploadId == null) {
                onFinished.run();
            } else {
                deleteUpload(groupId, uploadId, otherWallMillis, onFinished);
            }
        });
    }

    /**
     * Passes on null unless this is the group's home, and an upload has expired by its clock and at {@code maxWallMillis}.
     * The home also starts the index that finds unreferenced chunks, if the group lacks it.
     */
    void findExpiredUpload(Replica replica, long maxWallMillis, Consumer<@Nullable TransactionId> onResult) {
        GroupState state = replica.getState();
        if (!replica.hasRows()
                || state.getPlacement().getHomeSite() != localVoter.getSite()
                || localVoter.findVoters(replica) == null) {
            onResult.accept(null);
            return;
        }
        valueIndexer.startIndex(replica);
        long wallMillis = Math.min(runtime.environment().clock().getWallMillis(), maxWallMillis);
        Scan scan = Scan.newBuilder()
                .setRange(RowSpace.getUserSpace(state).encodeRange(UploadKeys.createExpiredMarkerRange(wallMillis)))
                .setLimit(1)
                .build();
        replicas.queryRows(replica, rows -> rows.scanRows(scan), page -> {
            ByteString uploadId = page.getRowsCount() == 0
                    ? ByteString.EMPTY
                    : page.getRows(0).getValue();
            // A client can write any value in this range.
            onResult.accept(uploadId.size() == TransactionId.SIZE_BYTES ? new TransactionId(uploadId) : null);
        });
    }

    private void deleteUpload(String groupId, TransactionId uploadId, long otherWallMillis, Runnable onFinished) {
        Environment environment = runtime.environment();
        Call.Builder call = Call.newBuilder();
        call.getRequestBuilder()
                .setGroupId(groupId)
                .getCommitBuilder()
                .setTransactionId(TransactionId.generateId(environment.clock().getWallMillis(), environment.random())
                        .bytes())
                .setConditionalWrite(StreamedValue.createUploadDeletion(uploadId));
        callSubmitter.accept(call.build(), response -> {
            if (response.hasError()) {
                onFinished.run();
            } else {
                replicas.withReplica(groupId, replica -> collectUploads(replica, otherWallMillis, onFinished));
            }
        });
    }
}
