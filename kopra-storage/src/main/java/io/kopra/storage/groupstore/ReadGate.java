package io.kopra.storage.groupstore;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** Keeps native objects alive while any thread uses them: a call into a closed database would crash the JVM. */
public final class ReadGate {
    private static final long POLL_INTERVAL_NANOS = 1_000_000;

    private final AtomicInteger readerCount = new AtomicInteger();
    private volatile boolean isClosed;
    private volatile boolean hasReaderAdvanced;

    /** Returns whether the database is open. If so, it stays open until {@link #exitGate}. Calls may nest. */
    public boolean tryEnterGate() {
        readerCount.incrementAndGet();
        if (isClosed) {
            exitGate();
            return false;
        }
        return true;
    }

    public void exitGate() {
        readerCount.decrementAndGet();
    }

    /** Called by a long read for each row. */
    void recordProgress() {
        if (isClosed) {
            hasReaderAdvanced = true;
        }
    }

    /** Refuses new readers and waits for the current ones. Returns false if the gate was closed already. */
    public boolean closeGate() {
        return closeGate(() -> {});
    }

    /** Also calls {@code onProgress} while the awaited reads advance. */
    synchronized boolean closeGate(Runnable onProgress) {
        if (isClosed) {
            return false;
        }
        isClosed = true;
        while (readerCount.get() > 0) {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            if (hasReaderAdvanced) {
                hasReaderAdvanced = false;
                onProgress.run();
            }
        }
        return true;
    }
}
