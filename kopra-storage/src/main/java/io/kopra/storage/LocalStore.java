package io.kopra.storage;

import io.kopra.storage.groupstore.GroupStore;
import io.kopra.storage.groupstore.NativeMemory;
import io.kopra.storage.groupstore.StoreResources;
import io.kopra.storage.groupstore.StoreStatistics;
import io.kopra.storage.rocks.RocksIndex;
import io.kopra.storage.rocks.RocksLibrary;
import io.kopra.storage.rocks.RowMigration;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A {@link GroupStore} and its index, in a {@link DataDirectory}. */
record LocalStore(GroupStore groups, RocksIndex index) implements Closeable {
    private static final double INDEX_MEMORY_FRACTION = 0.125;

    /** Opens or creates the store, and migrates one of format 1, which may take long. */
    static LocalStore open(DataDirectory directory, long memoryBytes, Consumer<Throwable> readFailureListener)
            throws IOException {
        return open(
                directory,
                memoryBytes,
                createFreeBytesSupplier(directory),
                StorageEnvironment.SYSTEM,
                readFailureListener);
    }

    static LongSupplier createFreeBytesSupplier(DataDirectory directory) throws IOException {
        Path pagesDirectory = directory.createPagesDirectory();
        return () -> pagesDirectory.toFile().getUsableSpace() / directory.getSharingMemberCount();
    }

    static LocalStore open(
            DataDirectory directory,
            long memoryBytes,
            LongSupplier freeBytes,
            StorageEnvironment environment,
            Consumer<Throwable> readFailureListener)
            throws IOException {
        RocksLibrary.loadLibrary(directory.getOpenPath());
        boolean isFormatRaised = directory.needsMigration();
        if (isFormatRaised) {
            // Opening the index adds column families, so a refusal must come first for the previous release to still
            // work.
            RowMigration.checkSpace(directory.createStoreDirectory(), freeBytes.getAsLong());
        }
        if (!directory.hasCurrentFormat()) {
            directory.writeCurrentFormat();
        }
        long indexMemoryBytes = (long) (memoryBytes * INDEX_MEMORY_FRACTION);
        Path pagesPath = directory.createPagesDirectory();
        RocksIndex index = RocksIndex.open(directory.createStoreDirectory(), indexMemoryBytes, readFailureListener);
        GroupStore groups = null;
        try {
            groups = GroupStore.open(
                    environment.createStoreSettings(memoryBytes - indexMemoryBytes),
                    new StoreResources(
                            environment.openPageDirectory(pagesPath),
                            freeBytes,
                            index,
                            new NativeMemory(pagesPath.resolve("spill")),
                            environment.getClock(),
                            task -> Thread.ofPlatform()
                                    .name("kopra-checkpoint-helper")
                                    .daemon()
                                    .start(task),
                            readFailureListener));
            index.migrateRows(groups, isFormatRaised ? () -> Long.MAX_VALUE : freeBytes);
            return new LocalStore(groups, index);
        } catch (IOException | RuntimeException e) {
            try (index) {
                if (groups != null) {
                    groups.abandonWrites();
                    groups.close();
                }
            }
            throw e;
        }
    }

    StoreStatistics readStatistics() {
        return groups.readStatistics().addStatistics(index.readStatistics());
    }

    @Override
    public void close() throws IOException {
        try (index) {
            groups.close();
        }
    }
}
