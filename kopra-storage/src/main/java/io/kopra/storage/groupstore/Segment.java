package io.kopra.storage.groupstore;

import io.kopra.storage.DataDamageException;
import io.kopra.storage.DiskFullException;
import io.kopra.storage.wal.BlockBuffer;
import io.kopra.storage.wal.WalDirectory;
import io.kopra.storage.wal.WalFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A file of the records of pages or values. One checkpoint writes it, and it never changes afterwards. */
final class Segment {
    private static final String NAME_PREFIX = "pages-";
    private static final Pattern NAME_PATTERN = Pattern.compile(NAME_PREFIX + "[0-9]{1,10}");
    static final int READ_BUFFER_BYTES = 64 << 10;
    private static final ThreadLocal<ByteBuffer> READ_BUFFERS =
            ThreadLocal.withInitial(() -> BlockBuffer.allocateBlocks(READ_BUFFER_BYTES));

    final int number;

    /** The first checkpoint of this process that refers to the segment. */
    final int firstCheckpoint;

    /** What the checkpoint in progress has freed. */
    final AtomicInteger freedBytes = new AtomicInteger();

    SegmentUsage usage = new SegmentUsage(0, 0, 0, 0, 0);

    /** The first checkpoint that no longer refers to the segment. */
    int endCheckpoint = Integer.MAX_VALUE;

    private final WalDirectory directory;
    private final OpenSegments openSegments;
    private volatile WalFile file;

    /** Negative until it has been read. */
    private int summaryContentBytes = -1;

    private boolean needsErasure;

    Segment(WalDirectory directory, OpenSegments openSegments, int number, int firstCheckpoint) throws IOException {
        this.directory = directory;
        this.openSegments = openSegments;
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

    boolean isInCheckpoint(int checkpointNumber) {
        return firstCheckpoint <= checkpointNumber && checkpointNumber < endCheckpoint;
    }

    WalFile getFile() {
        return file;
    }

    /** Returns a verified record, which is valid until the thread's next call. */
    ByteBuffer readRecord(int offset, int sizeBytes) throws IOException {
        ByteBuffer record = readRange(offset, sizeBytes);
        RecordCodec.verifyRecord(record, PageRef.createAddress(number, offset));
        return record;
    }

    private ByteBuffer readRange(int offset, int sizeBytes) throws IOException {
        int end = offset + sizeBytes;
        ByteBuffer record = readPrefix(offset, end);
        if (record.limit() < sizeBytes) {
            record = ByteBuffer.allocate(sizeBytes).put(record);
            while (record.hasRemaining()) {
                record.put(readPrefix(offset + record.position(), end));
            }
            record.flip();
        }
        return record;
    }

    /** Returns the size of the summary after decompression. It is not verified, so only a policy may use it. */
    int readSummaryContentBytes() throws IOException {
        if (summaryContentBytes < 0) {
            summaryContentBytes = RecordCodec.getContentBytes(readRange(usage.pageBytes(), RecordCodec.HEADER_BYTES));
        }
        return summaryContentBytes;
    }

    /** Returns whether the running erasure must rewrite this segment. */
    boolean needsErasure() {
        return needsErasure;
    }

    void setNeedsErasure(boolean value) {
        needsErasure = value;
    }

    void deleteFile() throws IOException {
        openSegments.removeFile(file);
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

    /** Procedures run on the reading threads and may be interrupted, which closes the file for all threads. So does {@link OpenSegments}. */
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
                } catch (EOFException e) {
                    throw new DataDamageException("The store is damaged: " + formatName(number) + " is truncated", e);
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
            openSegments.removeFile(closedFile);
            closedFile.close();
            file = openExistingFile();
            openSegments.addFile(file);
        }
    }

    /** A failed read stops the node, so other segments give up their descriptors if the process has none left. */
    private WalFile openExistingFile() throws IOException {
        while (true) {
            try {
                return directory.openFile(formatName(number));
            } catch (DiskFullException e) {
                if (!openSegments.tryCloseOldestFile()) {
                    throw e;
                }
            }
        }
    }
}
