package io.kopra.storage.groupstore;

import java.util.concurrent.atomic.AtomicLong;

/** Limits the eager folds of one checkpoint's victims. A victim full of deltas could otherwise rewrite the whole store. */
final class FoldBudget {
    private final AtomicLong remainingBytes;
    private volatile boolean hasRefusedFold;

    FoldBudget(long maxBytes) {
        remainingBytes = new AtomicLong(maxBytes);
    }

    boolean tryStartFold() {
        if (remainingBytes.get() > 0) {
            return true;
        }
        hasRefusedFold = true;
        return false;
    }

    void countLeafBytes(long byteCount) {
        remainingBytes.addAndGet(-byteCount);
    }

    /** Returns whether the checkpoint may have moved hidden rows. */
    boolean hasRefusedFold() {
        return hasRefusedFold;
    }
}
