package io.kopra.core.catchup;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Mutation;
import io.kopra.core.proto.SnapshotChunk;
import io.kopra.core.proto.SnapshotRequest;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.RowView;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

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
                rows -> readChunk(rows, request.getMaxBytes(), chunk),
                filled -> sendChunk(replica, site, filled));
    }

    /** Fills {@code chunk} with the rows from its start key on, through the one that reaches {@code maxBytes}. */
    public static SnapshotChunk.Builder readChunk(RowView rows, int maxBytes, SnapshotChunk.Builder chunk) {
        List<Mutation> puts = new ArrayList<>();
        long[] byteCount = {0};
        rows.visitRows(chunk.getStartKey(), row -> {
            if (byteCount[0] >= maxBytes) {
                chunk.setNextKey(row.getKey());
                return false;
            }
            byteCount[0] += row.getSerializedSize();
            return puts.add(Mutation.newBuilder().setPut(row).build());
        });
        return SnapshotChunks.encodeRows(chunk, puts);
    }

    public static int computeChecksum(ByteString effects) {
        CRC32C checksum = new CRC32C();
        checksum.update(effects.asReadOnlyByteBuffer());
        return (int) checksum.getValue();
    }

    private void sendChunk(Replica replica, int site, SnapshotChunk.Builder chunk) {
        groupMessenger.sendMessage(
                replica,
                site,
                true,
                replica.createMessage().setSnapshotChunk(chunk).build());
    }
}
