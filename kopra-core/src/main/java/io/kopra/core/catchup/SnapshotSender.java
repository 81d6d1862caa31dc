package io.kopra.core.catchup;

import io.kopra.core.proto.SnapshotChunk;
import io.kopra.core.proto.SnapshotRequest;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;

/** Serves chunks of a group's rows. It keeps no state: each chunk is read at the position that the rows then have. */
public final class SnapshotSender {
    private final GroupMessenger groupMessenger;
    private final ReplicaCache replicas;

    public SnapshotSender(GroupMessenger groupMessenger, ReplicaCache replicas) {
        this.groupMessenger = groupMessenger;
        this.replicas = replicas;
    }

    public void handleRequest(Replica replica, int site, SnapshotRequest request) {
        SnapshotChunk.Builder chunk = SnapshotChunk.newBuilder()
                .setTransferId(request.getTransferId())
                .setStartKey(request.getStartKey());
        if (!replica.hasRows() || replica.getCommitPosition() < request.getMinPosition()) {
            sendChunk(replica, site, chunk.setIsRefused(true));
            return;
        }
        chunk.setPosition(replica.getCommitPosition()).setState(replica.getState());
        replicas.queryRows(
                replica,
                rows -> SnapshotChunks.encodeChunk(
                        replica.getGroupId(),
                        chunk,
                        SnapshotChunks.readRows(rows, request.getStartKey(), request.getMaxBytes())),
                filled -> sendChunk(replica, site, filled));
    }

    private void sendChunk(Replica replica, int site, SnapshotChunk.Builder chunk) {
        groupMessenger.sendMessage(
                replica,
                site,
                true,
                replica.createMessage().setSnapshotChunk(chunk).build());
    }
}
