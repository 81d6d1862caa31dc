package io.kopra.server.rpc;

/**
 * Limits on all connections together whose certificate is neither a node's nor an admin's.
 *
 * @param maxConnectionCount separately also bounds the connections of any role that are in their handshake
 * @param maxBytes bounds their open calls, the requests that the node has not read, and the responses that they have not
 */
public record ConnectionLimits(int maxConnectionCount, long maxBytes) {
    private static final long HEAP_BYTES_PER_CONNECTION = 256 << 10;

    /** Room for one connection at its limits of unfinished requests and unread responses, on the smallest heap. */
    private static final long MIN_BYTES = 96 << 20;

    /** Most of {@code maxBytes} is direct memory, whose default limit is the heap size. */
    public static ConnectionLimits computeForHeap(long heapBytes) {
        return new ConnectionLimits((int) (heapBytes / HEAP_BYTES_PER_CONNECTION), Math.max(heapBytes / 3, MIN_BYTES));
    }
}
