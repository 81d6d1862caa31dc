package io.kopra.backup.repository;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.proto.ChunkExtent;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.backup.storage.ObjectStore;
import java.security.SecureRandom;

/** Compresses chunks and stores them in packs. They are durable after {@link #flushPack}. Thread-safe. */
public final class PackWriter {
    /** Large enough to make the cost of a request small, and small enough to be buffered on a node's heap. */
    private static final int PACK_BYTES = 4 << 20;

    private final ObjectStore store;
    private final SecureRandom random = new SecureRandom();
    private long packId = random.nextLong();
    private ByteString content = ByteString.EMPTY;

    private record Pack(long id, ByteString content) {}

    public PackWriter(Repository repository) {
        store = repository.store();
    }

    /** Appends {@code chunk} to the group that {@code entry} describes. */
    public void writeChunk(GroupEntry.Builder entry, GroupChunk chunk) {
        byte[] frame = Frames.encodeFrame(chunk);
        ChunkExtent.Builder extent = entry.setRowCount(entry.getRowCount() + chunk.getRowsCount())
                .setSizeBytes(entry.getSizeBytes() + chunk.getSerializedSize())
                .setHasOutboxMessages(entry.getHasOutboxMessages() || chunk.getHasOutboxMessages())
                .setHomeSite(chunk.getHomeSite())
                .addChunksBuilder()
                .setLength(frame.length)
                .setChecksum(Frames.computeChecksum(frame));
        Pack fullPack;
        synchronized (this) {
            extent.setPackId(packId).setOffset(content.size());
            content = content.concat(UnsafeByteOperations.unsafeWrap(frame));
            fullPack = content.size() >= PACK_BYTES ? takePack() : null;
        }
        if (fullPack != null) {
            storePack(fullPack);
        }
    }

    /** Must not run concurrently with {@link #writeChunk}. */
    public void flushPack() {
        storePack(takePack());
    }

    private synchronized Pack takePack() {
        Pack pack = new Pack(packId, content);
        packId = random.nextLong();
        content = ByteString.EMPTY;
        return pack;
    }

    private void storePack(Pack pack) {
        if (!pack.content().isEmpty()) {
            store.putObject(Repository.formatPackName(pack.id()), pack.content());
        }
    }
}
