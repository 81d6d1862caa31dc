package io.kopra.backup.repository;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.ChunkExtent;
import io.kopra.api.proto.ChunkList;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.ListedChunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Builds the chunk list of one group, and writes only the chunks that its list in an earlier backup lacks. */
public final class ChunkListWriter {
    private static final int DIGEST_BYTES = 16;

    /** New chunks are stored next to each other in runs of this size, although other groups share the pack. */
    private static final int RUN_BYTES = 1 << 20;

    private final PackWriter packs;
    private final Map<ByteString, ListedChunk> baseChunksByToken = new HashMap<>();
    private final Map<ByteString, ChunkExtent> baseExtentsByDigest = new HashMap<>();
    private final ChunkList.Builder list = ChunkList.newBuilder();
    private final List<ListedChunk.Builder> pendingChunks = new ArrayList<>();
    private final List<byte[]> pendingFrames = new ArrayList<>();

    public ChunkListWriter(PackWriter packs, ChunkList base) {
        this.packs = packs;
        ByteString pageToken = ByteString.EMPTY;
        for (ListedChunk chunk : base.getChunksList()) {
            baseChunksByToken.put(pageToken, chunk);
            baseExtentsByDigest.put(chunk.getDigest(), chunk.getExtent());
            pageToken = chunk.getNextPageToken();
        }
    }

    /** Returns the chunk of the earlier backup that starts at {@code pageToken}. */
    public @Nullable ListedChunk findBaseChunk(ByteString pageToken) {
        return baseChunksByToken.get(pageToken);
    }

    /** Appends a result of {@link #findBaseChunk} whose rows are unchanged. */
    public void reuseChunk(ListedChunk baseChunk) {
        list.addChunks(baseChunk);
    }

    public void addChunk(GroupChunk chunk, OptionalLong fingerprint) {
        byte[] encoded = chunk.toByteArray();
        ListedChunk.Builder listed = list.addChunksBuilder()
                .setNextPageToken(chunk.getNextPageToken())
                .setDigest(
                        ByteString.copyFrom(Hashing.sha256().hashBytes(encoded).asBytes(), 0, DIGEST_BYTES))
                .setSizeBytes(encoded.length)
                .setRowCount(chunk.getRowsCount())
                .setTransactionRowCount(chunk.getTransactionRowsCount() + chunk.getTimerRowsCount())
                .setHasMessages(chunk.getMessagesCount() > 0);
        fingerprint.ifPresent(listed::setFingerprint);
        ChunkExtent baseExtent = baseExtentsByDigest.get(listed.getDigest());
        if (baseExtent != null) {
            listed.setExtent(baseExtent);
            return;
        }
        pendingChunks.add(listed);
        pendingFrames.add(Frames.encodeFrame(encoded));
        if (pendingFrames.stream().mapToInt(frame -> frame.length).sum() >= RUN_BYTES) {
            writePendingFrames();
        }
    }

    /** Writes the list, and describes it in {@code entry}. */
    public void finishList(GroupChunk head, GroupEntry.Builder entry) {
        writePendingFrames();
        ChunkList finished = list.setHead(head).build();
        ChunkExtent extent =
                packs.writeFrames(List.of(Frames.encodeFrame(finished))).getFirst();
        entry.setChunkList(extent)
                .setStoredBytes(extent.getLength())
                .setHasOutboxMessages(head.getHasOutboxMessages())
                .setHomeSite(head.getHomeSite());
        Set<Long> packIds = new TreeSet<>(List.of(extent.getPackId()));
        for (ListedChunk chunk : finished.getChunksList()) {
            packIds.add(chunk.getExtent().getPackId());
            entry.setRowCount(entry.getRowCount() + chunk.getRowCount())
                    .setSizeBytes(entry.getSizeBytes() + chunk.getSizeBytes())
                    .setStoredBytes(entry.getStoredBytes() + chunk.getExtent().getLength());
        }
        entry.addAllPackIds(packIds);
    }

    private void writePendingFrames() {
        List<ChunkExtent> extents = packs.writeFrames(pendingFrames);
        for (int index = 0; index < extents.size(); index++) {
            pendingChunks.get(index).setExtent(extents.get(index));
        }
        pendingChunks.clear();
        pendingFrames.clear();
    }
}
