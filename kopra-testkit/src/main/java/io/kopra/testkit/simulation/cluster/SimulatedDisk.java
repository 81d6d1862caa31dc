package io.kopra.testkit.simulation.cluster;

import io.kopra.storage.DiskFullException;
import io.kopra.storage.wal.WalDirectory;
import io.kopra.storage.wal.WalFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The WAL directory of one machine, with a volatile cache in front of it. */
public final class SimulatedDisk implements WalDirectory {
    private static final byte[] ZERO_BLOCK = new byte[WalFile.BLOCK_BYTES];

    private final SeededRandom random;
    private final Runnable beforeOperation;
    private final TreeMap<String, SimulatedFile> files = new TreeMap<>();
    private final TreeMap<String, SimulatedFile> syncedFiles = new TreeMap<>();
    private boolean failsNextSync;
    private @Nullable SimulatedFile lastWrittenFile;
    private int lastWrittenIndex;
    private boolean isExhausted;

    /** {@code beforeOperation} runs before each change, and may kill the process by throwing. */
    SimulatedDisk(SeededRandom random, Runnable beforeOperation) {
        this.random = random;
        this.beforeOperation = beforeOperation;
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public WalFile openFile(String name) {
        beforeOperation.run();
        SimulatedFile file = files.computeIfAbsent(name, _ -> new SimulatedFile());
        file.evictFailedBlocks();
        return file;
    }

    @Override
    public void deleteFile(String name) {
        beforeOperation.run();
        files.remove(name);
    }

    @Override
    public void syncDirectory() {
        beforeOperation.run();
        syncedFiles.clear();
        syncedFiles.putAll(files);
    }

    public void setFailsNextSync(boolean failsNextSync) {
        this.failsNextSync = failsNextSync;
    }

    /** While set, no file can grow. */
    public void setExhausted(boolean isExhausted) {
        this.isExhausted = isExhausted;
    }

    boolean isExhausted() {
        return isExhausted;
    }

    public long countBytes() {
        return files.values().stream().mapToLong(SimulatedFile::getSizeBytes).sum();
    }

    /** Returns an action that puts back the files as they are now, with everything synced. */
    Runnable copyFiles() {
        Map<String, List<byte[]>> copies = new TreeMap<>();
        files.forEach((name, file) -> copies.put(name, List.copyOf(file.blocks)));
        return () -> {
            files.clear();
            copies.forEach((name, blocks) -> {
                SimulatedFile file = new SimulatedFile();
                file.blocks.addAll(blocks);
                file.syncedBlockCount = blocks.size();
                files.put(name, file);
            });
            syncedFiles.clear();
            syncedFiles.putAll(files);
        };
    }

    /** Flips one bit near the start of a block, where records are rather than padding. */
    void flipBit(SeededRandom random) {
        List<SimulatedFile> candidates =
                files.values().stream().filter(file -> !file.blocks.isEmpty()).toList();
        if (!candidates.isEmpty()) {
            SimulatedFile file = random.drawElement(candidates);
            file.flipBit(random.nextInt(file.blocks.size()), (int) random.drawLogUniform(1, 256) - 1);
        }
    }

    /** Flips a bit in the header of the last synced frame. Recovery cannot tell that from a write that was torn. */
    void damageLastFrame() {
        if (lastWrittenFile != null && lastWrittenIndex < lastWrittenFile.blocks.size()) {
            lastWrittenFile.flipBit(lastWrittenIndex, 0);
        }
    }

    /** Keeps or undoes each unsynced change independently, as a disk that reorders writes does. */
    void losePower() {
        TreeSet<String> names = new TreeSet<>(files.keySet());
        names.addAll(syncedFiles.keySet());
        for (String name : names) {
            if (random.nextBoolean()) {
                files.compute(name, (_, _) -> syncedFiles.get(name));
            }
        }
        syncedFiles.clear();
        syncedFiles.putAll(files);
        files.values().forEach(SimulatedFile::discardUnsyncedBlocks);
    }

    private final class SimulatedFile implements WalFile {
        /** Blocks are immutable, so they can be shared. */
        private final List<byte[]> blocks = new ArrayList<>();

        /** The synced content of each block that has changed since. */
        private final TreeMap<Integer, byte[]> syncedBlocks = new TreeMap<>();

        /** Blocks whose write-back failed. As on Linux, they stay readable, and no later sync writes them. */
        private final BitSet failedBlocks = new BitSet();

        private int syncedBlockCount;

        @Override
        public long getSizeBytes() {
            return (long) blocks.size() * BLOCK_BYTES;
        }

        @Override
        public void readBlocks(long offset, ByteBuffer target) {
            for (int index = computeBlockIndex(offset, target); target.hasRemaining(); index++) {
                target.put(blocks.get(index));
            }
        }

        @Override
        public void writeBlocks(long offset, ByteBuffer source) throws DiskFullException {
            beforeOperation.run();
            if (isExhausted && offset + source.remaining() > getSizeBytes()) {
                throw new DiskFullException("No space left on the simulated disk");
            }
            for (int index = computeBlockIndex(offset, source); source.hasRemaining(); index++) {
                byte[] block = new byte[BLOCK_BYTES];
                source.get(block);
                while (blocks.size() <= index) {
                    blocks.add(ZERO_BLOCK);
                }
                syncedBlocks.putIfAbsent(index, blocks.set(index, block));
                failedBlocks.clear(index);
            }
        }

        @Override
        public void syncData() throws IOException {
            beforeOperation.run();
            if (failsNextSync) {
                failsNextSync = false;
                syncedBlocks.keySet().forEach(failedBlocks::set);
                throw new IOException("Simulated fsync failure");
            }
            // A segment is prepared by filling it with zeros, and a frame starts with the log id.
            if (!syncedBlocks.isEmpty() && !Arrays.equals(blocks.get(syncedBlocks.firstKey()), ZERO_BLOCK)) {
                lastWrittenFile = this;
                lastWrittenIndex = syncedBlocks.firstKey();
            }
            syncedBlocks.keySet().removeIf(index -> !failedBlocks.get(index));
            syncedBlockCount = blocks.size();
        }

        @Override
        public void close() {}

        void flipBit(int index, int offset) {
            byte[] block = blocks.get(index).clone();
            block[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            blocks.set(index, block);
        }

        /** Opening a file drops its clean pages from the cache, so reads show what the device holds. */
        void evictFailedBlocks() {
            damageBlocks(failedBlocks::get);
            syncedBlocks.keySet().removeIf(failedBlocks::get);
            failedBlocks.clear();
        }

        /** Leaves each selected unsynced block new, old or torn. */
        private void damageBlocks(IntPredicate isSelected) {
            double keepProbability = random.drawElement(List.of(0.0, 0.5, 0.9));
            syncedBlocks.forEach((index, syncedBlock) -> {
                if (isSelected.test(index) && !random.drawChance(keepProbability)) {
                    blocks.set(index, random.nextBoolean() ? syncedBlock : tearBlock(blocks.get(index), random));
                }
            });
        }

        void discardUnsyncedBlocks() {
            damageBlocks(_ -> true);
            syncedBlockCount = random.nextInt(syncedBlockCount, blocks.size() + 1);
            blocks.subList(syncedBlockCount, blocks.size()).clear();
            syncedBlocks.clear();
            failedBlocks.clear();
        }

        private static byte[] tearBlock(byte[] block, SeededRandom random) {
            byte[] tornBlock = new byte[BLOCK_BYTES];
            random.nextBytes(tornBlock);
            System.arraycopy(block, 0, tornBlock, 0, (int) random.drawLogUniform(1, BLOCK_BYTES) - 1);
            return tornBlock;
        }

        private static int computeBlockIndex(long offset, ByteBuffer buffer) {
            if (offset % BLOCK_BYTES != 0 || buffer.remaining() % BLOCK_BYTES != 0) {
                throw new Violation("disk alignment", "offset=%d, length=%d".formatted(offset, buffer.remaining()));
            }
            return (int) (offset / BLOCK_BYTES);
        }
    }
}
