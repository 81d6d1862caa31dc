package io.kopra.backup.repository;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.proto.ChunkExtent;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.PackRecord;
import io.kopra.backup.storage.ObjectStore;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Compresses and encrypts chunks, and stores them in packs. They are durable after {@link #flushPack}. Thread-safe. */
public final class PackWriter {
    /** Large enough to make the cost of a request small, and small enough to be buffered on a node's heap. */
    private static final int PACK_BYTES = 4 << 20;

    private final ObjectStore store;
    private final SecureRandom random = new SecureRandom();
    private long packId = random.nextLong();
    private ByteString content = ByteString.EMPTY;

    private final CRC32C checksum = new CRC32C();
    private final List<PackRecord> writtenPacks = new ArrayList<>();
    private long writtenBytes;

    private record Pack(long id, ByteString content) {}

    public PackWriter(Repository repository) {
        store = repository.store();
    }

    /** Appends {@code chunk} to the group that {@code entry} describes, which has no chunk list. */
    public void writeChunk(GroupEntry.Builder entry, GroupChunk chunk) {
        ChunkExtent extent = writeFrames(List.of(Frames.encodeFrame(chunk))).getFirst();
        entry.setRowCount(entry.getRowCount() + chunk.getRowsCount())
                .setSizeBytes(entry.getSizeBytes() + chunk.getSerializedSize())
                .setStoredBytes(entry.getStoredBytes() + extent.getLength())
                .setHasOutboxMessages(entry.getHasOutboxMessages() || chunk.getHasOutboxMessages())
                .setHomeSite(chunk.getHomeSite())
                .addChunks(extent);
        if (!entry.getPackIdsList().contains(extent.getPackId())) {
            entry.addPackIds(extent.getPackId());
        }
    }

    /** Stores {@code frames} next to each other, so that one request reads them. */
    List<ChunkExtent> writeFrames(List<byte[]> frames) {
        List<ChunkExtent> extents = new ArrayList<>();
        List<ByteString> keys =
                frames.stream().map(_ -> FrameCipher.generateKey()).toList();
        List<byte[]> encryptedFrames = Streams.zip(keys.stream(), frames.stream(), FrameCipher::applyKey)
                .toList();
        Pack fullPack;
        synchronized (this) {
            for (int index = 0; index < keys.size(); index++) {
                byte[] frame = encryptedFrames.get(index);
                extents.add(ChunkExtent.newBuilder()
                        .setPackId(packId)
                        .setOffset(content.size())
                        .setLength(frame.length)
                        .setChecksum(Frames.computeChecksum(frame))
                        .setKey(keys.get(index))
                        .build());
                content = content.concat(UnsafeByteOperations.unsafeWrap(frame));
                checksum.update(frame);
                writtenBytes += frame.length;
            }
            fullPack = content.size() >= PACK_BYTES ? takePack() : null;
        }
        if (fullPack != null) {
            storePack(fullPack);
        }
        return extents;
    }

    public synchronized long getWrittenBytes() {
        return writtenBytes;
    }

    /** Is complete after {@link #flushPack}. */
    public synchronized List<PackRecord> getWrittenPacks() {
        return List.copyOf(writtenPacks);
    }

    /** Must not run concurrently with a write. */
    public void flushPack() {
        storePack(takePack());
    }

    private synchronized Pack takePack() {
        Pack pack = new Pack(packId, content);
        if (!content.isEmpty()) {
            writtenPacks.add(PackRecord.newBuilder()
                    .setPackId(packId)
                    .setSizeBytes(content.size())
                    .setChecksum((int) checksum.getValue())
                    .build());
        }
        checksum.reset();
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
