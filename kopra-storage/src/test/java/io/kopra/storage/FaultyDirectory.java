package io.kopra.storage;

import static io.kopra.storage.wal.WalFile.BLOCK_BYTES;

import io.kopra.storage.wal.WalDirectory;
import io.kopra.storage.wal.WalFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;

/** An in-memory WAL directory with injected failures and power loss. */
public final class FaultyDirectory implements WalDirectory {
    private Map<String, MemoryFile> files = new TreeMap<>();
    private Map<String, MemoryFile> syncedFiles = new TreeMap<>();
    private long operationsUntilFailure = -1;
    private boolean failsNextSync;
    private boolean ignoresSyncs;
    private boolean isFull;
    private boolean failsOverwrites;
    private final AtomicLong readCount = new AtomicLong();
    private final AtomicLong batchCount = new AtomicLong();
    private long capacityBytes = Long.MAX_VALUE;
    private long minFreeBytes = Long.MAX_VALUE;
    private long deletedBytes;
    private boolean lacksSpaceForSyncs;

    /** Lets {@code operationCount} modifying operations succeed, and fails the next one. */
    public synchronized void scheduleFailure(long operationCount) {
        operationsUntilFailure = operationCount;
    }

    public long getReadCount() {
        return readCount.get();
    }

    public long getBatchCount() {
        return batchCount.get();
    }

    @Override
    public void readRanges(List<FileRange> ranges, ObjIntConsumer<byte[]> sink) {
        batchCount.incrementAndGet();
        WalDirectory.super.readRanges(ranges, sink);
    }

    public synchronized void failNextSync() {
        failsNextSync = true;
    }

    public synchronized void ignoreSyncs() {
        ignoresSyncs = true;
    }

    public synchronized void setFull(boolean isFull) {
        this.isFull = isFull;
    }

    /** Makes each overwrite change its blocks and then report a full disk, as a copy-on-write file system may. */
    public synchronized void setFailsOverwrites(boolean failsOverwrites) {
        this.failsOverwrites = failsOverwrites;
    }

    public synchronized void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Makes each sync drop the unsynced writes and report a full disk, as NFS may. */
    public synchronized void setLacksSpaceForSyncs(boolean lacksSpaceForSyncs) {
        this.lacksSpaceForSyncs = lacksSpaceForSyncs;
    }

    /** Returns by how much the files have grown, including the deleted ones. */
    public synchronized long getWrittenBytes() {
        return deletedBytes
                + files.values().stream().mapToLong(MemoryFile::getSizeBytes).sum();
    }

    /** Returns the least free space after any write. */
    public synchronized long getMinFreeBytes() {
        return minFreeBytes;
    }

    public synchronized long measureFreeBytes() {
        return capacityBytes
                - files.values().stream().mapToLong(MemoryFile::getSizeBytes).sum();
    }

    /** Returns the content of a file, which the caller may change. */
    public synchronized byte[] getContent(String name) {
        return files.get(name).content;
    }

    public synchronized void truncateFile(String name, int sizeBytes) {
        files.get(name).content = Arrays.copyOf(getContent(name), sizeBytes);
    }

    /** Keeps, undoes or garbles each unsynced block, and keeps or undoes each unsynced creation and deletion. */
    public synchronized void losePower(RandomGenerator random) {
        Map<String, MemoryFile> survivors = new TreeMap<>(syncedFiles);
        survivors.keySet().removeIf(name -> !files.containsKey(name) && random.nextBoolean());
        files.forEach((name, file) -> {
            if (random.nextBoolean()) {
                survivors.put(name, file);
            }
        });
        survivors.values().forEach(file -> file.losePower(random));
        files = survivors;
        syncedFiles = new TreeMap<>(survivors);
    }

    @Override
    public synchronized List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public synchronized WalFile openFile(String name) throws IOException {
        if (!files.containsKey(name)) {
            countOperation();
            files.put(name, new MemoryFile());
        }
        return files.get(name);
    }

    @Override
    public synchronized void deleteFile(String name) throws IOException {
        countOperation();
        MemoryFile file = files.remove(name);
        deletedBytes += file == null ? 0 : file.getSizeBytes();
    }

    @Override
    public synchronized void syncDirectory() throws IOException {
        countOperation();
        syncedFiles = new TreeMap<>(files);
    }

    private void countOperation() throws IOException {
        if (operationsUntilFailure-- == 0) {
            throw new IOException("Injected failure");
        }
    }

    private final class MemoryFile implements WalFile {
        private final BitSet unsyncedBlocks = new BitSet();
        private byte[] content = new byte[0];
        private byte[] syncedContent = new byte[0];

        @Override
        public long getSizeBytes() {
            return content.length;
        }

        @Override
        public void readBlocks(long offset, ByteBuffer target) throws IOException {
            checkAlignment(offset, target);
            readCount.incrementAndGet();
            if (offset + target.remaining() > content.length) {
                throw new EOFException("sizeBytes=" + content.length);
            }
            target.put(content, (int) offset, target.remaining());
        }

        @Override
        public void writeBlocks(long offset, ByteBuffer source) throws IOException {
            checkAlignment(offset, source);
            synchronized (FaultyDirectory.this) {
                countOperation();
                int endOffset = (int) offset + source.remaining();
                if (endOffset > content.length) {
                    if (isFull || endOffset - content.length > measureFreeBytes()) {
                        throw new DiskFullException("Injected full disk");
                    }
                    content = Arrays.copyOf(content, endOffset);
                    minFreeBytes = Math.min(minFreeBytes, measureFreeBytes());
                }
                source.get(content, (int) offset, source.remaining());
                unsyncedBlocks.set((int) offset / BLOCK_BYTES, endOffset / BLOCK_BYTES);
                if (failsOverwrites) {
                    throw new DiskFullException("Injected full disk");
                }
            }
        }

        @Override
        public void syncData() throws IOException {
            synchronized (FaultyDirectory.this) {
                countOperation();
                if (failsNextSync) {
                    failsNextSync = false;
                    throw new IOException("Injected sync failure");
                }
                if (lacksSpaceForSyncs) {
                    content = syncedContent.clone();
                    unsyncedBlocks.clear();
                    throw new DiskFullException("Injected full disk");
                }
                if (!ignoresSyncs) {
                    markSynced();
                }
            }
        }

        @Override
        public void close() {}

        private void markSynced() {
            syncedContent = content.clone();
            unsyncedBlocks.clear();
        }

        private void losePower(RandomGenerator random) {
            byte[] oldContent = Arrays.copyOf(syncedContent, content.length);
            byte[] garbage = new byte[BLOCK_BYTES];
            unsyncedBlocks.stream().map(block -> block * BLOCK_BYTES).forEach(offset -> {
                int choice = random.nextInt(6);
                if (choice == 0) {
                    random.nextBytes(garbage);
                    System.arraycopy(garbage, 0, content, offset, BLOCK_BYTES);
                } else if (choice == 1) {
                    System.arraycopy(oldContent, offset, content, offset, BLOCK_BYTES);
                }
            });
            content = Arrays.copyOf(content, random.nextInt(syncedContent.length, content.length + 1));
            markSynced();
        }

        private static void checkAlignment(long offset, ByteBuffer buffer) {
            if (offset % BLOCK_BYTES != 0
                    || buffer.remaining() % BLOCK_BYTES != 0
                    || buffer.alignmentOffset(buffer.position(), BLOCK_BYTES) != 0) {
                throw new AssertionError("Unaligned I/O: offset=%d, buffer=%s".formatted(offset, buffer));
            }
        }
    }
}
