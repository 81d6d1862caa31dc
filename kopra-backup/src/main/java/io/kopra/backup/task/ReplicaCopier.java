package io.kopra.backup.task;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ChunkList;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.ListedChunk;
import io.kopra.backup.repository.ChunkListWriter;
import io.kopra.backup.repository.PackWriter;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.MemoryBudget;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Copies groups from the store of this process, and skips the chunks that an earlier backup has. */
record ReplicaCopier(
        TaskHost host,
        GroupClient client,
        long cutEpoch,
        Repository repository,
        PackWriter packs,
        MemoryBudget.Reservation reservation) {
    /**
     * Returns {@code listed} with the group's chunks, or null if the local replica cannot give them.
     *
     * @param minClientPosition that of a current read with the cut's epoch
     * @param historyId that of the state which that read has exported
     */
    @SuppressWarnings("UnusedVariable") // The assignment of null makes firstChunk unreachable.
    @Nullable
    GroupEntry copyGroup(GroupEntry listed, long minClientPosition, long historyId) {
        try (TaskHost.GroupView view = host.openGroup(listed.getGroupId(), cutEpoch, minClientPosition)) {
            // The position does not show that a replica lacks hidden entries, which have the records of acknowledged
            // commits.
            if (view == null || view.getHead().getHistoryId() != historyId) {
                return null;
            }
            GroupEntry.Builder entry = listed.toBuilder()
                    .clearChunkList()
                    .setClientPosition(view.getClientPosition())
                    .setIsUnwritten(view.getHead().getIsUnwritten());
            if (view.getHead().hasCutPosition()) {
                entry.setLogPosition(view.getHead().getCutPosition());
            }
            GroupChunk firstChunk = readChunk(view, ByteString.EMPTY);
            if (firstChunk.getNextPageToken().isEmpty()) {
                packs.writeChunk(
                        entry, view.getHead().toBuilder().mergeFrom(firstChunk).build());
                return entry.build();
            }
            ChunkList base = BackupException.findReadable(() -> repository.readChunkList(listed));
            ChunkListWriter list = new ChunkListWriter(packs, base == null ? ChunkList.getDefaultInstance() : base);
            list.addChunk(firstChunk, OptionalLong.empty());
            ByteString pageToken = firstChunk.getNextPageToken();
            // The reservation covers one chunk at a time.
            firstChunk = null;
            copyRemainingChunks(view, pageToken, list);
            list.finishList(view.getHead(), entry);
            return entry.build();
        }
    }

    private void copyRemainingChunks(TaskHost.GroupView view, ByteString firstPageToken, ChunkListWriter list) {
        ByteString pageToken = firstPageToken;
        ListedChunk unchanged = findUnchangedChunk(view, pageToken, list);
        while (!pageToken.isEmpty()) {
            // A chunk's next_page_token is the first key of the next chunk, so it may be a deleted key if that one
            // changed.
            ListedChunk nextUnchanged =
                    unchanged == null ? null : findUnchangedChunk(view, unchanged.getNextPageToken(), list);
            if (unchanged != null
                    && (nextUnchanged != null || unchanged.getNextPageToken().isEmpty())) {
                list.reuseChunk(unchanged);
                pageToken = unchanged.getNextPageToken();
                unchanged = nextUnchanged;
            } else {
                pageToken = copyChunk(view, pageToken, list);
                unchanged = findUnchangedChunk(view, pageToken, list);
            }
        }
    }

    /** Returns the base chunk that starts at {@code pageToken}, if its fingerprint shows that its rows are unchanged. */
    private static @Nullable ListedChunk findUnchangedChunk(
            TaskHost.GroupView view, ByteString pageToken, ChunkListWriter list) {
        ListedChunk base = pageToken.isEmpty() ? null : list.findBaseChunk(pageToken);
        return base != null
                        && base.hasFingerprint()
                        && view.computeFingerprint(pageToken, base.getNextPageToken())
                                .equals(OptionalLong.of(base.getFingerprint()))
                ? base
                : null;
    }

    /** Returns the token of the next chunk. */
    private ByteString copyChunk(TaskHost.GroupView view, ByteString pageToken, ChunkListWriter list) {
        GroupChunk chunk = readChunk(view, pageToken);
        list.addChunk(chunk, view.computeFingerprint(pageToken, chunk.getNextPageToken()));
        return chunk.getNextPageToken();
    }

    private GroupChunk readChunk(TaskHost.GroupView view, ByteString pageToken) {
        GroupChunk chunk = reservation.executeRead(requireBytes -> view.readChunk(pageToken, requireBytes));
        client.awaitBandwidth(chunk.getSerializedSize());
        return chunk;
    }
}
