package io.kopra.core.scrub;

import com.google.protobuf.ByteString;
import io.kopra.api.StreamedValue;
import io.kopra.api.TransactionId;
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

/** Deletes the expired uploads of each group that the scrubber visits (journal/streamed-values.md). */
public final class UploadCollector {
    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final ReplicaCache replicas;
    private final BiConsumer<Call, Consumer<Response>> callSubmitter;

    public UploadCollector(
            NodeRuntime runtime,
            LocalVoter localVoter,
            ReplicaCache replicas,
            BiConsumer<Call, Consumer<Response>> callSubmitter) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.replicas = replicas;
        this.callSubmitter = callSubmitter;
    }

    /** Deletes one upload at a time, if this is the group's home. After a failure, the rest waits for the next visit. */
    void collectUploads(Replica replica, Runnable onFinished) {
        GroupState state = replica.getState();
        if (!replica.hasRows()
                || state.getPlacement().getHomeSite() != localVoter.getSite()
                || localVoter.findVoters(replica) == null) {
            onFinished.run();
            return;
        }
        String groupId = replica.getGroupId();
        long wallMillis = runtime.environment().clock().getWallMillis();
        Scan scan = Scan.newBuilder()
                .setRange(RowSpace.getUserSpace(state).encodeRange(StreamedValue.createExpiredMarkerRange(wallMillis)))
                .setLimit(1)
                .build();
        replicas.queryRows(replica, rows -> rows.scanRows(scan), page -> {
            ByteString uploadId = page.getRowsCount() == 0
                    ? ByteString.EMPTY
                    : page.getRows(0).getValue();
            // A client can write any value in this range.
            if (uploadId.size() == TransactionId.SIZE_BYTES) {
                deleteUpload(groupId, new TransactionId(uploadId), onFinished);
            } else {
                onFinished.run();
            }
        });
    }

    private void deleteUpload(String groupId, TransactionId uploadId, Runnable onFinished) {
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
                replicas.withReplica(groupId, replica -> collectUploads(replica, onFinished));
            }
        });
    }
}
