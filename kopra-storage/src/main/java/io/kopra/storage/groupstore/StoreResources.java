package io.kopra.storage.groupstore;

import io.kopra.storage.wal.WalDirectory;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * All that a {@link GroupStore} uses of its machine.
 *
 * @param clock gives segments their age; no answer depends on it
 * @param helperExecutor runs the extra threads of a checkpoint that has fallen behind the writes
 * @param readFailureListener learns of a failed read before it throws, because the reader may catch the exception
 */
public record StoreResources(
        WalDirectory segmentDirectory,
        IndexStore index,
        MemorySource memory,
        InstantSource clock,
        Executor helperExecutor,
        Consumer<Throwable> readFailureListener) {}
