package io.kopra.server.rpc;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Limits on the connections that a node accepts. None applies to a peer's connection after its handshake.
 *
 * @param maxHandshakeCount connections that are in their handshake
 * @param maxSocketCount established connections, with any certificate
 * @param maxClientCount those of them whose certificate is neither a node's nor an admin's
 * @param maxBytes bounds those clients' open calls, the requests that the node has not read, and the responses that they
 *     have not
 * @param maxTransferredBytes a connection that has carried this much is replaced, which replaces its TLS traffic keys
 */
public record ConnectionLimits(
        int maxHandshakeCount, int maxSocketCount, int maxClientCount, long maxBytes, long maxTransferredBytes) {
    /** A sixth of what RFC 8446 allows one key of AES-GCM. */
    private static final long MAX_TRANSFERRED_BYTES = 64L << 30;

    private static final long HEAP_BYTES_PER_CONNECTION = 256 << 10;

    /** Room for one connection at its limits of unfinished requests and unread responses, on the smallest heap. */
    private static final long MIN_BYTES = 96 << 20;

    public static ConnectionLimits computeForProcess() {
        return computeLimits(
                Runtime.getRuntime().maxMemory(),
                ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                        .getMaxFileDescriptorCount());
    }

    /**
     * Half of the file descriptors remain for storage and peers, and a sixteenth of the sockets for operators. Most of
     * {@code maxBytes} is direct memory, whose default limit is the heap size.
     */
    public static ConnectionLimits computeLimits(long heapBytes, long maxDescriptorCount) {
        long descriptorCount = Math.min(maxDescriptorCount, Integer.MAX_VALUE);
        long socketCount = descriptorCount * 3 / 8;
        long countForHeap = heapBytes / HEAP_BYTES_PER_CONNECTION;
        return new ConnectionLimits(
                (int) Math.min(countForHeap, descriptorCount / 8),
                (int) socketCount,
                (int) Math.min(countForHeap, socketCount - socketCount / 16),
                Math.max(heapBytes / 3, MIN_BYTES),
                MAX_TRANSFERRED_BYTES);
    }
}
