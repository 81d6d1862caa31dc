package io.kopra.backup.repository;

import io.kopra.api.Limits;
import io.kopra.api.proto.ChunkExtent;
import io.kopra.api.proto.ChunkList;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.ListedChunk;
import io.kopra.backup.storage.ConcurrentTasks;
import java.util.ArrayList;
import java.util.List;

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
    private final List<List<ChunkExtent>> batches = new ArrayList<>();

    public StoredGroup(Repository repository, GroupEntry entry) {
        this.repository = repository;
        ChunkList list = repository.readChunkList(entry);
        head = list.getHead();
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
     * transaction rows, marks and messages, so those are bounded by their encoded size.
     */
    public static long estimateHeapBytes(GroupEntry entry) {
        long batchBytes = Math.min(entry.getSizeBytes(), MAX_BATCH_BYTES);
        long batchRowCount = Math.min(entry.getRowCount() + batchBytes / MIN_INTERNAL_ROW_BYTES, MAX_BATCH_ROWS);
        return BATCH_COPY_COUNT * batchBytes
                + Limits.ROW_OVERHEAD_BYTES * batchRowCount
                + (long) CHUNK_LIST_EXPANSION * entry.getChunkList().getLength();
    }

    public int getBatchCount() {
        return batches.size();
    }

    /** Returns the batch as one chunk. */
    public GroupChunk readBatch(int index) {
        GroupChunk.Builder batch = head.toBuilder();
        ConcurrentTasks.mapItems(splitIntoRuns(batches.get(index)), MAX_CONCURRENT_READS, repository::readChunks)
                .forEach(chunks -> chunks.forEach(batch::mergeFrom));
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
