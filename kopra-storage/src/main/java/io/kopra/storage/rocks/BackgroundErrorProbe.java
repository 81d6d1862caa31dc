package io.kopra.storage.rocks;

import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Detects that RocksDB has stopped after a flush found no space. It recovers by itself once there is space, but not if more
 * flushes were requested meanwhile. The Java binding can neither read that state nor resume the database.
 */
final class BackgroundErrorProbe {
    /** RocksDB checks for space every 5 s. */
    static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(1);

    /** Fails with the background error, if there is one. */
    interface EmptyWrite {
        void writeBatch() throws RocksDBException;
    }

    private final EmptyWrite emptyWrite;
    private final BooleanSupplier hasSpace;
    private final LongSupplier nanoClock;
    private @Nullable Long recoveryDeadlineNanos;

    BackgroundErrorProbe(EmptyWrite emptyWrite, BooleanSupplier hasSpace, LongSupplier nanoClock) {
        this.emptyWrite = emptyWrite;
        this.hasSpace = hasSpace;
        this.nanoClock = nanoClock;
    }

    /**
     * Throws the background error.
     *
     * @throws IOException if the error has outlasted its cause, so that only a restart can clear it
     */
    synchronized void checkWritable() throws RocksDBException, IOException {
        try {
            emptyWrite.writeBatch();
            recoveryDeadlineNanos = null;
        } catch (RocksDBException e) {
            if (!hasSpace.getAsBoolean()) {
                recoveryDeadlineNanos = null;
            } else if (recoveryDeadlineNanos == null) {
                recoveryDeadlineNanos = nanoClock.getAsLong() + RECOVERY_TIMEOUT.toNanos();
            } else if (nanoClock.getAsLong() - recoveryDeadlineNanos >= 0) {
                throw new IOException(
                        "RocksDB still refuses writes %d s after disk space became free; restart the node"
                                .formatted(RECOVERY_TIMEOUT.toSeconds()),
                        e);
            }
            throw e;
        }
    }
}
