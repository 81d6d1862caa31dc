package io.kopra.backup.repository;

import io.kopra.api.EncodedFields;
import io.kopra.api.Limits;
import io.kopra.api.proto.ChunkExtent;
import io.kopra.api.proto.ChunkList;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.ListedChunk;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.backup.storage.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Reads one group of a backup in batches of consecutive chunks. A batch fits in one commit, and is the same each time. */
public final class StoredGroup {
    private static final int MAX_BATCH_BYTES = 2 << 20;
    private static final int MAX_BATCH_ROWS = Limits.MAX_MUTATIONS / 4;
    private static final int MAX_CONCURRENT_READS = 8;

    private static final int MIN_INTERNAL_ROW_BYTES = 32;

    /** Compressed, decompressed, and in rows or an encoded request. */
    private static final int BATCH_COPY_COUNT = 3;

    /** The size of a decoded chunk list, relative to its frame. */
    private static final int CHUNK_LIST_EXPANSION = 10;

    private final Repository repository;
    private final GroupChunk head;
    private final long chunkListBytes;
    private final List<List<ChunkExtent>> batches = new ArrayList<>();

    public StoredGroup(Repository repository, GroupEntry entry) {
        this.repository = repository;
        ChunkList list = repository.readChunkList(entry);
        head = list.getHead();
        chunkListBytes = estimateChunkListBytes(entry);
        entry.getChunksList().forEach(extent -> batches.add(List.of(extent)));
        int byteCount = 0;
        int rowCount = 0;
        boolean isBatchClosed = true;
        for (ListedChunk chunk : list.getChunksList()) {
            int addedRowCount = chunk.getRowCount() + chunk.getTransactionRowCount();
            if (isBatchClosed
                    || byteCount + chunk.getSizeBytes() > MAX_BATCH_BYTES
                    || rowCount + addedRowCount > MAX_BATCH_ROWS) {
                batches.add(new ArrayList<>());
                byteCount = 0;
                rowCount = 0;
            }
            batches.getLast().add(chunk.getExtent());
            byteCount += chunk.getSizeBytes();
            rowCount += addedRowCount;
            // One chunk may have as many messages as a commit can enqueue.
            isBatchClosed = chunk.getHasMessages();
        }
    }

    /**
     * Returns the heap that reading the group and committing one batch at a time takes. {@code row_count} omits
     * transaction rows, marks and messages, so those are bounded by their encoded size. Messages can take more, which only
     * {@link #readBatch} can measure.
     */
    public static long estimateHeapBytes(GroupEntry entry) {
        long batchBytes = Math.min(entry.getSizeBytes(), MAX_BATCH_BYTES);
        long batchRowCount = Math.min(entry.getRowCount() + batchBytes / MIN_INTERNAL_ROW_BYTES, MAX_BATCH_ROWS);
        return BATCH_COPY_COUNT * batchBytes
                + Limits.ROW_OVERHEAD_BYTES * batchRowCount
                + estimateChunkListBytes(entry);
    }

    /** Returns the heap that a chunk of {@code encodedBytes} and {@code fieldCount} fields takes with its encoded copies. */
    public static long estimateChunkBytes(long encodedBytes, long fieldCount) {
        return BATCH_COPY_COUNT * encodedBytes + EncodedFields.HEAP_BYTES_PER_FIELD * fieldCount;
    }

    private static long estimateChunkListBytes(GroupEntry entry) {
        return (long) CHUNK_LIST_EXPANSION * entry.getChunkList().getLength();
    }

    public int getBatchCount() {
        return batches.size();
    }

    /** Returns the batch as one chunk, outside any memory budget. */
    public GroupChunk readBatch(int index) {
        return readChunks(batches.get(index), _ -> {});
    }

    /** Returns the batch as one chunk. Resizes {@code reservation} before it reads, decompresses and decodes the batch. */
    public GroupChunk readBatch(int index, MemoryBudget.Reservation reservation) {
        return reservation.executeRead(requireBytes ->
                readChunks(batches.get(index), batchBytes -> requireBytes.accept(chunkListBytes + batchBytes)));
    }

    private GroupChunk readChunks(List<ChunkExtent> extents, LongConsumer requireBytes) {
        requireBytes.accept(estimateChunkBytes(
                extents.stream().mapToLong(ChunkExtent::getLength).sum(), 0));
        List<byte[]> frames =
                ConcurrentTasks.mapItems(splitIntoRuns(extents), MAX_CONCURRENT_READS, repository::readFrames).stream()
                        .flatMap(List::stream)
                        .toList();
        List<String> locations = extents.stream().map(repository::describePack).toList();

        long encodedBytes = 0;
        for (int index = 0; index < frames.size(); index++) {
            encodedBytes += Frames.getContentSize(frames.get(index), locations.get(index));
        }
        requireBytes.accept(estimateChunkBytes(encodedBytes, 0));

        List<byte[]> contents = new ArrayList<>();
        long fieldCount = 0;
        for (int index = 0; index < frames.size(); index++) {
            contents.add(Frames.decompressFrame(frames.get(index), locations.get(index)));
            fieldCount += Frames.countFields(GroupChunk.getDescriptor(), contents.get(index), locations.get(index));
        }
        requireBytes.accept(estimateChunkBytes(encodedBytes, fieldCount));

        GroupChunk.Builder batch = head.toBuilder();
        for (int index = 0; index < contents.size(); index++) {
            batch.mergeFrom(Frames.parseContent(GroupChunk.parser(), contents.get(index), locations.get(index)));
        }
        return batch.build();
    }

    private static List<List<ChunkExtent>> splitIntoRuns(List<ChunkExtent> extents) {
        List<List<ChunkExtent>> runs = new ArrayList<>();
        ChunkExtent previous = null;
        for (ChunkExtent extent : extents) {
            if (previous == null
                    || previous.getPackId() != extent.getPackId()
                    || previous.getOffset() + previous.getLength() != extent.getOffset()) {
                runs.add(new ArrayList<>());
            }
            runs.getLast().add(extent);
            previous = extent;
        }
        return runs;
    }
}
