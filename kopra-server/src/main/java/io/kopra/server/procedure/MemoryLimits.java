package io.kopra.server.procedure;

/** The memory that the calls of all procedures may use. A call that needs more runs in a child process. Thread-safe. */
final class MemoryLimits {
    private static final int MIN_CHILD_HEAP_MIB = 32;
    private static final int MAX_CHILD_HEAP_MIB = 1024;

    private final long heapBytes;

    // Guarded by this. Both cover only the calls that have allocated enough to be counted.
    private long allocatedBytes;
    private int callCount;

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

    /**
     * Adds {@code addedBytes} to the {@code previousBytes} that a running call has allocated, garbage included, or returns
     * false if it must stop. Past a quarter of the heap in total, only the calls that are at least of the mean size must stop. The
     * smaller ones stop at three eighths, since a large call that is blocked returns nothing.
     */
    synchronized boolean addAllocatedBytes(long previousBytes, long addedBytes) {
        int newCallCount = callCount + (previousBytes == 0 ? 1 : 0);
        long newAllocatedBytes = allocatedBytes + addedBytes;
        boolean isBelowMean = previousBytes + addedBytes < newAllocatedBytes / newCallCount;
        if (newAllocatedBytes > (isBelowMean ? heapBytes / 8 * 3 : heapBytes / 4)) {
            // addedBytes may be an array that is never allocated, which must not stop other calls.
            return false;
        }
        callCount = newCallCount;
        allocatedBytes = newAllocatedBytes;
        return true;
    }

    /** Ends the count of a call for which {@link #addAllocatedBytes} has added {@code callBytes}. */
    synchronized void releaseCall(long callBytes) {
        callCount--;
        allocatedBytes -= callBytes;
    }

    synchronized long getAllocatedBytes() {
        return allocatedBytes;
    }
}
