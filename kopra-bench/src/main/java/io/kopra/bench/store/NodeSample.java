package io.kopra.bench.store;

/**
 * The totals of a {@link ModelNode} since its start, and its current sizes.
 *
 * @param indexWrittenBytes written by RocksDB's flushes and compactions
 * @param fileBytes the page files and RocksDB's tables
 */
public record NodeSample(PageIo pageIo, long indexWrittenBytes, long cpuNanos, long fileBytes, long garbageBytes) {
    /**
     * The I/O of page files.
     *
     * @param requestReadCount the reads that are not part of a checkpoint
     * @param requestStepCount the longest chain of those reads in which each began after the previous one had ended
     */
    public record PageIo(
            long writtenBytes,
            long syncCount,
            long checkpointReadCount,
            long requestReadCount,
            long requestStepCount) {}
}
