package io.kopra.storage;

import io.kopra.storage.groupstore.GroupStoreSettings;
import io.kopra.storage.wal.LocalWalDirectory;
import io.kopra.storage.wal.WalDirectory;
import java.nio.file.Path;
import java.time.InstantSource;

/**
 * Supplies the files, the clock and the sizes of a {@link DiskStorage}. Each method is called once, when the storage opens.
 * {@code kopra bench-store} overrides them to count and delay I/O, so all I/O except RocksDB's must use these directories.
 */
public interface StorageEnvironment {
    StorageEnvironment SYSTEM = new StorageEnvironment() {};

    default WalDirectory openPageDirectory(Path path) {
        return new PageDirectory(path, false);
    }

    default WalDirectory openWalDirectory(Path path, boolean usesDirectIo) {
        return new LocalWalDirectory(path, usesDirectIo);
    }

    /** Returns the clock that schedules checkpoints and gives page files their age. */
    default InstantSource getClock() {
        return InstantSource.system();
    }

    default GroupStoreSettings createStoreSettings(long memoryBytes) {
        return GroupStoreSettings.fromMemory(memoryBytes);
    }
}
