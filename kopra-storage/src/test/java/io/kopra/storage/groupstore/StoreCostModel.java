package io.kopra.storage.groupstore;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Mutation;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.model.NodeSettings.Capacity;
import io.kopra.core.proto.Effects;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.wal.WalDirectory;
import io.kopra.storage.wal.WalFile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Counts the I/O of the store alone, with the ratios of {@code kopra bench-store}, on one thread and with files in memory.
 * Arguments: a {@link Layout}, the scale factor, the checkpoint scale factor, and the periods without and with erasure.
 */
public final class StoreCostModel implements WalDirectory {
    private enum Layout {
        MAIL,
        /** The writes of {@link #MAIL}, without the reads of their transactions. */
        MAIL_FOLLOWER,
        SMALL_VALUES,
        RANDOM_KEYS,
        QUEUE
    }

    private static final int LOADED_ROW_COUNT = 1_300;
    private static final int COMMITS_PER_PERIOD = 648;
    private static final int REAL_COMMITS_PER_CHECKPOINT = 75_000;
    private static final int IDS_PER_RANGE_DELETE = Capacity.DEFAULT_IDS_PER_FLOOR_RISE;
    private static final int ACCOUNT = 0;
    private static final int CHANGES = 1;
    private static final int LOCATIONS = 2;
    private static final int FIRST_FOLDER = 3;
    private static final int CONTACTS = 8;
    private static final int BODIES = 9;
    private static final int TRANSACTIONS = 10;

    private final Map<String, byte[]> files = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryIndex index = new MemoryIndex();
    private final List<Group> groups = new ArrayList<>();
    private final Layout layout;
    private final int scaleFactor;
    private final int commitsPerCheckpoint;
    private GroupStore store;
    private Instant now = Instant.EPOCH;
    private long sequence;
    private long readCount;
    private long writtenBytes;
    private long checkpointReadCount;
    private long writeNanos;

    private StoreCostModel(Layout layout, int scaleFactor, int checkpointScaleFactor) {
        this.commitsPerCheckpoint = REAL_COMMITS_PER_CHECKPOINT / checkpointScaleFactor;
        this.layout = layout;
        this.scaleFactor = scaleFactor;
    }

    public static void main(String[] arguments) throws IOException {
        StoreCostModel model = new StoreCostModel(
                Layout.valueOf(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
        GroupStoreSettings realSettings = GroupStoreSettings.fromMemory(8L << 30);
        GroupStoreSettings settings = realSettings
                .divideSizes(Integer.parseInt(arguments[2]))
                .withCacheBytes(realSettings.cacheBytes() / model.scaleFactor);
        model.openStore(settings.withMemtableBytes(32 << 20));
        model.loadGroups();
        model.openStore(settings.withErasurePeriod(Duration.ofMillis(Long.MAX_VALUE)));
        for (int period = 0; period < Integer.parseInt(arguments[3]); period++) {
            model.runPeriod("aging");
        }
        model.openStore(settings);
        for (int period = 0; period < Integer.parseInt(arguments[4]); period++) {
            model.runPeriod("erasing");
        }
        model.deleteGroups();
    }

    private void openStore(GroupStoreSettings settings) throws IOException {
        if (store != null) {
            store.close();
        }
        store = GroupStore.open(
                settings, new StoreResources(this, index, MemorySource.HEAP, () -> now, Runnable::run, _ -> {}));
    }

    private void loadGroups() throws IOException {
        while (groups.size() < 1_500_000 / scaleFactor) {
            Group group = new Group(StoreKeys.createGroupKey(random.nextInt(128), "mailbox-" + groups.size()));
            groups.add(group);
            while (group.folders.size() < LOADED_ROW_COUNT) {
                group.appendRow();
            }
            group.commitEffects();
        }
    }

    private void runPeriod(String label) throws IOException {
        writtenBytes = checkpointReadCount = readCount = writeNanos = 0;
        double commitCount = COMMITS_PER_PERIOD * groups.size();
        for (int count = 0; count < commitCount; count++) {
            now = now.plusMillis(scaleFactor * 1_000L / 2_250);
            groups.get(random.nextInt(random.nextDouble() < 0.3 ? groups.size() / 100 : groups.size()))
                    .runTransaction();
        }
        long requestReadCount = readCount - checkpointReadCount;
        readCount = 0;
        long[] rowBytes = {0};
        try (StoreSnapshot snapshot = store.acquireSnapshot()) {
            groups.forEach(group -> snapshot.scanRows(
                    group.key, ByteString.EMPTY, StoreKeys.GROUP_END, false, ReadMode.UNCACHED, (key, value) -> {
                        rowBytes[0] += key.size() + value.size();
                        return true;
                    }));
        }
        System.out.printf(
                "%s written_kb=%.2f checkpoint_reads=%.2f request_reads=%.2f write_us=%.1f space=%.2f file_mb=%d files=%d scan_reads_per_mb=%.0f%n",
                label,
                writtenBytes / 1e3 / commitCount,
                checkpointReadCount / commitCount,
                requestReadCount / commitCount,
                writeNanos / 1e3 / commitCount,
                (double) store.getFileBytes() / rowBytes[0],
                store.getFileBytes() >> 20,
                files.size(),
                readCount * 1e6 / rowBytes[0]);
    }

    private void deleteGroups() throws IOException {
        store.writeCheckpoint();
        readCount = 0;
        long startNanos = measureThreadNanos();
        for (Group group : groups) {
            group.deleteRange(ByteString.EMPTY, StoreKeys.GROUP_END);
            group.commitEffects();
        }
        store.writeCheckpoint();
        System.out.printf(
                "deletion reads_per_group=%d us_per_group=%d files=%d%n",
                readCount / groups.size(), (measureThreadNanos() - startNanos) / 1_000 / groups.size(), files.size());
    }

    private static long measureThreadNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static ByteString createKey(int table, int number) {
        return ByteString.copyFrom(new byte[] {1, 21, (byte) table})
                .concat(ByteString.copyFrom(Ints.toByteArray(number)));
    }

    private final class Group {
        final ByteString key;
        /** By row number. */
        final List<Integer> folders = new ArrayList<>();

        private final Effects.Builder effects = Effects.newBuilder();
        private int deletedCount;
        private int commitCount = random.nextInt(IDS_PER_RANGE_DELETE);

        Group(ByteString key) {
            this.key = key;
        }

        void runTransaction() throws IOException {
            int number = random.nextInt(deletedCount, folders.size());
            switch (layout) {
                case MAIL, MAIL_FOLLOWER -> changeMailbox(number);
                case SMALL_VALUES -> putRow(BODIES, number, 100);
                case RANDOM_KEYS -> putRow(BODIES, number, 1_024);
                case QUEUE -> {
                    appendRow();
                    readRow(BODIES, deletedCount);
                    deleteRow(BODIES, deletedCount++);
                }
            }
            putRow(TRANSACTIONS, ++commitCount, 60);
            if (commitCount % IDS_PER_RANGE_DELETE == 0) {
                deleteRange(createKey(TRANSACTIONS, 0), createKey(TRANSACTIONS, commitCount - IDS_PER_RANGE_DELETE));
            }
            commitEffects();
        }

        void appendRow() {
            putRow(BODIES, folders.size(), layout == Layout.SMALL_VALUES ? 100 : 1_024);
            if (layout == Layout.MAIL || layout == Layout.MAIL_FOLLOWER) {
                putRow(LOCATIONS, folders.size(), 2);
                putRow(FIRST_FOLDER, folders.size(), 70);
                putRow(ACCOUNT, 0, 60);
            }
            folders.add(FIRST_FOLDER);
        }

        private void changeMailbox(int number) {
            readRow(ACCOUNT, 0);
            int percentile = random.nextInt(100);
            if (percentile < 45) {
                appendRow();
            } else if (percentile < 85) {
                readRow(LOCATIONS, number);
                readRow(folders.get(number), number);
                if (percentile >= 75) {
                    deleteRow(folders.set(number, FIRST_FOLDER + 1 + random.nextInt(4)), number);
                    putRow(LOCATIONS, number, 2);
                }
                putRow(folders.get(number), number, 70);
            } else if (percentile < 90) {
                List.of(LOCATIONS, BODIES, folders.get(deletedCount)).forEach(table -> deleteRow(table, deletedCount));
                deletedCount++;
            } else {
                putRow(CONTACTS, random.nextInt(200), 50);
            }
            putRow(ACCOUNT, 0, 60 + 18 * (commitCount % 16));
            if (commitCount % 16 == 0) {
                putRow(CHANGES, commitCount / 16, 290);
            }
        }

        /** Half of the value is random. */
        private void putRow(int table, int number, int valueBytes) {
            byte[] randomBytes = new byte[valueBytes / 2];
            random.nextBytes(randomBytes);
            effects.addMutations(Mutations.createPut(
                    createKey(table, number), ByteString.copyFrom(Arrays.copyOf(randomBytes, valueBytes))));
        }

        private void deleteRow(int table, int number) {
            effects.addMutations(Mutations.createDelete(createKey(table, number)));
        }

        void deleteRange(ByteString start, ByteString end) {
            Mutation.Builder mutation = Mutation.newBuilder();
            mutation.getDeleteRangeBuilder().setStart(start).setEnd(end);
            effects.addMutations(mutation);
        }

        private void readRow(int table, int number) {
            if (layout == Layout.MAIL_FOLLOWER) {
                return;
            }
            try (StoreSnapshot snapshot = store.acquireSnapshot()) {
                if (snapshot.getRow(key, createKey(table, number), ReadMode.BLOCKING) == null) {
                    throw new AssertionError("Missing row: table=%d, number=%d".formatted(table, number));
                }
            }
        }

        void commitEffects() throws IOException {
            List<StoreWrite> writes =
                    List.of(new StoreWrite.ApplyEffects(key, effects.build().toByteString()));
            effects.clear();
            checkpointReadCount -= readCount;
            writeNanos -= measureThreadNanos();
            sequence++;
            store.applyWrites(writes, new StoreProgress(sequence, sequence));
            // A node polls in real time, which is far slower than this clock.
            if (sequence % commitsPerCheckpoint == 0) {
                store.runMaintenance(false);
            }
            writeNanos += measureThreadNanos();
            checkpointReadCount += readCount;
        }
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public WalFile openFile(String name) {
        files.putIfAbsent(name, new byte[0]);
        return new WalFile() {
            @Override
            public long getSizeBytes() {
                return files.get(name).length;
            }

            @Override
            public void readBlocks(long offset, ByteBuffer target) {
                readCount++;
                target.put(files.get(name), (int) offset, target.remaining());
            }

            @Override
            public void writeBlocks(long offset, ByteBuffer source) {
                writtenBytes += source.remaining();
                files.put(name, Arrays.copyOf(files.get(name), (int) offset + source.remaining()));
                source.get(files.get(name), (int) offset, source.remaining());
            }

            @Override
            public void syncData() {}

            @Override
            public void close() {}
        };
    }

    @Override
    public void deleteFile(String name) {
        files.remove(name);
    }

    @Override
    public void syncDirectory() {}
}
