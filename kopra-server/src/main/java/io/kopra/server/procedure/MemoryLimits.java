package io.kopra.server.procedure;

import java.util.concurrent.atomic.AtomicLong;

/** The memory that the calls of all procedures may use. A call that needs more runs in a child process. Thread-safe. */
final class MemoryLimits {
    private static final int MIN_CHILD_HEAP_MIB = 32;
    private static final int MAX_CHILD_HEAP_MIB = 1024;

    private final long heapBytes;
    private final AtomicLong allocatedBytes = new AtomicLong();

    private MemoryLimits(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    static MemoryLimits computeForHeap(long heapBytes) {
        return new MemoryLimits(heapBytes);
    }

    /** A library decodes an argument with no checkpoint, and protobuf can expand it about 30 times. */
    long getMaxArgumentBytes() {
        return heapBytes / 256;
    }

    int getChildHeapMib() {
        return Math.clamp((heapBytes / 2) >> 20, MIN_CHILD_HEAP_MIB, MAX_CHILD_HEAP_MIB);
    }

    /** The heap in which a new version must load. A node holds it beside the versions that it replaces. */
    int getLoadHeapMib() {
        return Math.min(
                getChildHeapMib(), Math.clamp((heapBytes / 8) >> 20, 2 * MIN_CHILD_HEAP_MIB, MAX_CHILD_HEAP_MIB));
    }

    /** Adds to what the running calls have allocated, garbage included. Returns whether that is within the limit. */
    boolean addAllocatedBytes(long byteCount) {
        return allocatedBytes.addAndGet(byteCount) <= heapBytes / 4;
    }
}
