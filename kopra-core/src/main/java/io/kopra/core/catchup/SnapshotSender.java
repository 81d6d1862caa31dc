package io.kopra.core.catchup;

import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.core.cluster.ReplyQueue;
import io.kopra.core.paxos.Learner;
import io.kopra.core.proto.SnapshotChunk;
import io.kopra.core.proto.SnapshotRequest;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;

/** Serves chunks of a group's rows. It keeps no state: each chunk is read at the position that the rows then have. */
public final class SnapshotSender {
    private record ChunkKey(String groupId, long transferId, ByteString startKey) {}

    private final GroupMessenger groupMessenger;
    private final ReplicaCache replicas;
    private final Learner learner;

    public SnapshotSender(GroupMessenger groupMessenger, ReplicaCache replicas, Learner learner) {
        this.learner = learner;
        this.groupMessenger = groupMessenger;
        this.replicas = replicas;
    }

    public void handleRequest(Replica replica, int site, SnapshotRequest request) {
        int maxBytes = Math.min(request.getMaxBytes(), SnapshotReceiver.LARGE_CHUNK_BYTES);
        groupMessenger.queueReply(
                groupMessenger.messenger().getReplyQueues().background(),
                replica,
                site,
                new ChunkKey(replica.getGroupId(), request.getTransferId(), request.getStartKey()),
                maxBytes + Limits.MAX_VALUE_BYTES,
                ReplyQueue.COMPRESSION_COPY_COUNT,
                permit -> readChunk(replica, site, request, maxBytes, permit));
    }

    private void readChunk(Replica replica, int site, SnapshotRequest request, int maxBytes, ReplyQueue.Permit permit) {
        SnapshotChunk.Builder chunk = SnapshotChunk.newBuilder()
                .setTransferId(request.getTransferId())
                .setStartKey(request.getStartKey());
        if (!replica.hasRows() || replica.getCommitPosition() < request.getMinPosition()) {
            if (replica.hasRows()) {
                learner.fetchEntries(replica, site); // No change list names an entry that a leader has skipped here.
            }
            sendChunk(replica, site, chunk.setIsRefused(true), permit);
            return;
        }
        chunk.setPosition(replica.getCommitPosition()).setState(replica.getState());
        replicas.queryRows(
                replica,
                view -> {
                    SnapshotChunks.Rows rows = SnapshotChunks.readRows(view, request.getStartKey(), maxBytes);
                    return request.getAcceptsLargeRow() || rows.effects().size() <= 2 * maxBytes
                            ? SnapshotChunks.encodeChunk(replica.getGroupId(), chunk, rows)
                            : chunk.setHasLargeRow(true);
                },
                filled -> sendChunk(replica, site, filled, permit));
    }

    private void sendChunk(Replica replica, int site, SnapshotChunk.Builder chunk, ReplyQueue.Permit permit) {
        groupMessenger.sendMessage(
                replica,
                site,
                true,
                replica.createMessage().setSnapshotChunk(chunk).build());
        permit.finishReply(chunk.getRecords().size());
    }
}
