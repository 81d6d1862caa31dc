package io.kopra.core.queue;

/**
 * The memory that all senders of a node share. One sender, and all receivers that have failed, each get only a part of
 * it, so that neither can delay the rest.
 */
final class DispatchBudget {
    private final long maxBytes;
    private final int maxStreamCount;

    /** Payloads that are being read or delivered. */
    long usedBytes;
    /** An upper bound on the part of {@link #usedBytes} that is for receivers whose last delivery failed. */
    long retryBytes;

    int streamCount;

    DispatchBudget(long maxBytes, int maxStreamCount) {
        this.maxBytes = maxBytes;
        this.maxStreamCount = maxStreamCount;
    }

    boolean canStartRead() {
        return usedBytes < maxBytes;
    }

    boolean isWithinSenderShare(long senderBytes) {
        return senderBytes < maxBytes / 4;
    }

    boolean canStartRetry() {
        return retryBytes < maxBytes / 8;
    }

    boolean canListNewMessages() {
        return streamCount < maxStreamCount;
    }

    boolean canListOldMessages() {
        return streamCount < maxStreamCount / 4 * 3;
    }

    boolean mustEvictFailedStreams() {
        return streamCount > maxStreamCount / 2;
    }
}
