package io.kopra.storage.groupstore;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreWrite;
import io.kopra.storage.FaultyDirectory;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** A store on a simulated disk and clock. */
final class StoreFixture {
    final FaultyDirectory directory = new FaultyDirectory();
    final MemoryIndex index = new MemoryIndex();
    final List<Throwable> readFailures = new ArrayList<>();
    GroupStoreSettings settings;
    GroupStore store;
    long sequence;

    private Instant now = Instant.EPOCH;

    StoreFixture(GroupStoreSettings settings) throws IOException {
        this.settings = settings;
        openStore();
    }

    /** Does not close the previous store, as after a crash. */
    void openStore() throws IOException {
        store = GroupStore.open(
                settings,
                new StoreResources(
                        directory,
                        directory::measureFreeBytes,
                        index,
                        MemorySource.HEAP,
                        () -> now,
                        Runnable::run,
                        readFailures::add));
        sequence = store.readFlushedProgress().appliedSequence();
    }

    void applyWrites(List<StoreWrite> writes) throws IOException {
        store.applyWrites(writes, new StoreProgress(sequence + 1, sequence + 2));
        sequence++;
    }

    void runMaintenanceAfter(Duration delay, boolean isDiskFull) throws IOException {
        now = now.plus(delay);
        store.runMaintenance(isDiskFull);
    }

    long measureFileBytes() {
        return directory.listFiles().stream()
                .mapToLong(name -> directory.getContent(name).length)
                .sum();
    }

    boolean hasBytesOnDisk(ByteString bytes) {
        return directory.listFiles().stream()
                .anyMatch(name -> Bytes.indexOf(directory.getContent(name), bytes.toByteArray()) >= 0);
    }
}
