package io.kopra.core.queue;

/**
 * The memory that all senders of a node share. One sender, and all receivers that have failed, each get only a part of
 * it, so that neither can delay the rest.
 */
final class DispatchBudget {
    /** A listing may read a message of any size, and create a stream for each of 20,000 receivers. */
    private static final long BYTES_PER_LISTING = 8 << 20;

    private static final int MIN_LISTINGS = 2;

    private final long maxBytes;
    private final int maxStreamCount;

    /** Payloads that are being read or delivered. */
    long usedBytes;
    /** An upper bound on the part of {@link #usedBytes} that is for receivers whose last delivery failed. */
    long retryBytes;

    /** The entries that senders keep until their first turn. */
    long initialEffectsBytes;

    int streamCount;
    int runningListingCount;

    DispatchBudget(long maxBytes, int maxStreamCount) {
        this.maxBytes = maxBytes;
        this.maxStreamCount = maxStreamCount;
    }

    boolean canStartRead() {
        return usedBytes < maxBytes && runningListingCount < Math.max(MIN_LISTINGS, maxBytes / BYTES_PER_LISTING);
    }

    boolean canKeepInitialEffects() {
        return initialEffectsBytes < maxBytes / 8;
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
