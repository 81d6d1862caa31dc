package io.kopra.core.environment;

import org.jspecify.annotations.Nullable;

/**
 * One node of a {@link MemoryPool}. It only counts: its user compares {@link #getUsedBytes} with {@link #getLimitBytes}, and waits,
 * refuses or evicts. Confined to the event loop.
 */
public final class MemoryAccount {
    private final @Nullable MemoryAccount parent;
    private final long maxBytes;

    /** Counts against the parent even while it is unused, so that no other account can take it. */
    private final long reservedBytes;

    private long usedBytes;

    MemoryAccount(@Nullable MemoryAccount parent, long maxBytes, long reservedBytes) {
        this.parent = parent;
        this.maxBytes = maxBytes;
        this.reservedBytes = reservedBytes;
        if (parent != null) {
            parent.addBytes(reservedBytes);
        }
    }

    /** Returns an account of no pool, for a limit on memory that another account counts. */
    public static MemoryAccount createDetached(long maxBytes) {
        return new MemoryAccount(null, maxBytes, 0);
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    public long getMaxBytes() {
        return maxBytes;
    }

    /** Returns the size that this account may have now: its reserve, and up to its maximum what the other accounts leave. */
    public long getLimitBytes() {
        return parent == null
                ? maxBytes
                : Math.clamp(getChargedBytes() + parent.computeFreeBytes(), reservedBytes, maxBytes);
    }

    public boolean isExhausted() {
        return usedBytes >= getLimitBytes();
    }

    /** Counts memory whatever the limit is. A negative {@code byteCount} releases it. */
    public void addBytes(long byteCount) {
        long previousBytes = getChargedBytes();
        usedBytes += byteCount;
        if (parent != null && getChargedBytes() != previousBytes) {
            parent.addBytes(getChargedBytes() - previousBytes);
        }
    }

    public void setUsedBytes(long byteCount) {
        addBytes(byteCount - usedBytes);
    }

    private long getChargedBytes() {
        return Math.max(usedBytes, reservedBytes);
    }

    /** It is negative after an overdraft. */
    private long computeFreeBytes() {
        return Math.min(maxBytes - usedBytes, parent == null ? Long.MAX_VALUE : parent.computeFreeBytes());
    }
}
