package io.kopra.storage.groupstore;

import io.kopra.storage.wal.WalDirectory;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * All that a {@link GroupStore} uses of its machine.
 *
 * @param freeBytes measures the disk space that is left for segments
 * @param clock gives segments their age; no answer depends on it
 * @param helperExecutor runs the extra threads of a checkpoint that has fallen behind the writes
 * @param readFailureListener learns of a failed read before it throws, because the reader may catch the exception
 */
public record StoreResources(
        WalDirectory segmentDirectory,
        LongSupplier freeBytes,
        IndexStore index,
        MemorySource memory,
        InstantSource clock,
        Executor helperExecutor,
        Consumer<Throwable> readFailureListener) {
    /** For a directory whose free space is unknown. */
    public StoreResources(
            WalDirectory segmentDirectory,
            IndexStore index,
            MemorySource memory,
            InstantSource clock,
            Executor helperExecutor,
            Consumer<Throwable> readFailureListener) {
        this(segmentDirectory, () -> Long.MAX_VALUE, index, memory, clock, helperExecutor, readFailureListener);
    }
}
