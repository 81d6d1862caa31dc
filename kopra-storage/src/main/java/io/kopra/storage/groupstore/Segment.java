package io.kopra.storage.groupstore;

import io.kopra.storage.wal.BlockBuffer;
import io.kopra.storage.wal.WalDirectory;
import io.kopra.storage.wal.WalFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A file of page records. One checkpoint writes it, and it never changes afterwards. */
final class Segment {
    private static final String NAME_PREFIX = "pages-";
    private static final Pattern NAME_PATTERN = Pattern.compile(NAME_PREFIX + "[0-9]{1,10}");
    private static final int READ_BUFFER_BYTES = 64 << 10;
    private static final ThreadLocal<ByteBuffer> READ_BUFFERS =
            ThreadLocal.withInitial(() -> BlockBuffer.allocateBlocks(READ_BUFFER_BYTES));

    final int number;

    /** The first checkpoint of this process that refers to the segment. */
    final int firstCheckpoint;

    /** What the checkpoint in progress has freed. */
    final AtomicInteger freedBytes = new AtomicInteger();

    SegmentUsage usage = new SegmentUsage(0, 0, 0, 0);

    /** The first checkpoint that no longer refers to the segment. */
    int endCheckpoint = Integer.MAX_VALUE;

    private final WalDirectory directory;
    private volatile WalFile file;

    Segment(WalDirectory directory, int number, int firstCheckpoint) throws IOException {
        this.directory = directory;
        this.number = number;
        this.firstCheckpoint = firstCheckpoint;
        this.file = directory.openFile(formatName(number));
    }

    static String formatName(int number) {
        return NAME_PREFIX + number;
    }

    static SortedSet<Integer> listNumbers(WalDirectory directory) throws IOException {
        return directory.listFiles().stream()
                .filter(NAME_PATTERN.asMatchPredicate())
                .map(name -> Integer.valueOf(name.substring(NAME_PREFIX.length())))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    WalFile getFile() {
        return file;
    }

    /** Returns a verified record, which is valid until the thread's next call. */
    ByteBuffer readRecord(int offset, int sizeBytes) throws IOException {
        int end = offset + sizeBytes;
        ByteBuffer record = readPrefix(offset, end);
        if (record.limit() < sizeBytes) {
            record = ByteBuffer.allocate(sizeBytes).put(record);
            while (record.hasRemaining()) {
                record.put(readPrefix(offset + record.position(), end));
            }
            record.flip();
        }
        RecordCodec.verifyRecord(record, PageRef.createAddress(number, offset));
        return record;
    }

    void deleteFile() throws IOException {
        file.close();
        directory.deleteFile(formatName(number));
    }

    /** Reads as much of a range as fits the thread's buffer. */
    private ByteBuffer readPrefix(int start, int end) throws IOException {
        int alignedStart = start & -WalFile.BLOCK_BYTES;
        int alignedBytes =
                Math.min(READ_BUFFER_BYTES, (end - alignedStart + WalFile.BLOCK_BYTES - 1) & -WalFile.BLOCK_BYTES);
        ByteBuffer buffer = READ_BUFFERS.get().clear().limit(alignedBytes);
        readUninterruptibly(alignedStart, buffer);
        return buffer.slice(start - alignedStart, Math.min(end, alignedStart + alignedBytes) - start);
    }

    /** Procedures run on the reading threads and may be interrupted, which closes the file for all threads. */
    private void readUninterruptibly(int offset, ByteBuffer target) throws IOException {
        boolean wasInterrupted = false;
        try {
            while (true) {
                wasInterrupted |= Thread.interrupted();
                WalFile usedFile = file;
                try {
                    usedFile.readBlocks(offset, target.rewind());
                    return;
                } catch (ClosedChannelException e) {
                    reopenFile(usedFile);
                }
            }
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private synchronized void reopenFile(WalFile closedFile) throws IOException {
        if (file.equals(closedFile)) {
            file = directory.openFile(formatName(number));
        }
    }
}
