package io.kopra.core.model;

import java.time.Duration;
import java.util.List;

/**
 * The configuration of the protocol on one node.
 *
 * @param address where other nodes reach this one, as host:port
 * @param siblingAddresses those of the node's other members, if this is its first
 */
public record NodeSettings(
        String nodeName,
        String address,
        List<String> siblingAddresses,
        Timing timing,
        Capacity capacity,
        ReadPolicy readPolicy,
        SupportedVersions supportedVersions) {
    public NodeSettings(String nodeName, String address, Timing timing, Capacity capacity, ReadPolicy readPolicy) {
        this(nodeName, address, List.of(), timing, capacity, readPolicy, SupportedVersions.BUILD);
    }

    /** Which replicas serve current reads without a message to another site. */
    public enum ReadPolicy {
        /** The leader, and each full replica that reads the group often. */
        ADAPTIVE,
        /**
         * None: every current read asks a majority, at the cost of a round trip. For clients whose clocks can stop
         * together with their node's (journal/two-clocks.md).
         */
        QUORUM
    }

    /**
     * Timeouts. Heartbeat, suspicion and retry intervals are fractions of {@code leaseDuration}.
     *
     * @param maxClockDrift the highest relative error of a monotonic clock's rate
     * @param promotionDelay how long a full site is down before a witness takes over its rows
     * @param replacementDelay how long a node is down before other nodes of its site take over its shards
     * @param deduplicationWindow how long a group remembers a transaction id, at least
     * @param scrubInterval the time in which each group's replicas are compared once
     */
    public record Timing(
            Duration leaseDuration,
            double maxClockDrift,
            Duration procedureTimeout,
            Duration promotionDelay,
            Duration replacementDelay,
            Duration deduplicationWindow,
            Duration scrubInterval) {
        public static final Timing DEFAULT = new Timing(
                Duration.ofSeconds(2),
                0.01,
                Duration.ofSeconds(1),
                Duration.ofMinutes(30),
                Duration.ofHours(1),
                Duration.ofMinutes(10),
                Duration.ofDays(7));
    }

    /**
     * Memory bounds.
     *
     * @param maxCachedGroups bounds the unpinned groups on the heap; four times as many headers are cached off it
     * @param maxBufferedBytes the unit of the memory pool and of the maximums of its accounts
     * @param maxRedoBytes the WAL bytes after which a changed group is written to the store; bounds restart time
     * @param watchHistoryBytes the size of the off-heap buffer of recent changes that watches resume from
     * @param maxRelayCount bounds the members to which this node sends a new map or a probe itself
     * @param minIdsPerFloorRise the transaction ids that a group stores before it deletes expired ones
     */
    public record Capacity(
            int maxCachedGroups,
            long maxBufferedBytes,
            long maxRedoBytes,
            int watchHistoryBytes,
            int maxRelayCount,
            int minIdsPerFloorRise) {
        /** Also the size of each relay's subtree at 1,024 members. */
        public static final int DEFAULT_RELAY_COUNT = 32;

        /** Each delete makes the store fold the group, and a group keeps up to twice this many expired ids (journal/aged-store-tuning.md). */
        public static final int DEFAULT_IDS_PER_FLOOR_RISE = 128;

        public Capacity(int maxCachedGroups, long maxBufferedBytes, long maxRedoBytes, int watchHistoryBytes) {
            this(
                    maxCachedGroups,
                    maxBufferedBytes,
                    maxRedoBytes,
                    watchHistoryBytes,
                    DEFAULT_RELAY_COUNT,
                    DEFAULT_IDS_PER_FLOOR_RISE);
        }

        /** Returns the budget of each stage of the transfers between nodes. It has space for several of the largest rows. */
        public long getTransferBytes() {
            return Math.max(maxBufferedBytes, 32L << 20);
        }

        /** Returns the size of the memory pool: half of a heap of 400 MiB to 5 GiB. */
        public long getPoolBytes() {
            return 2 * maxBufferedBytes + 3 * getTransferBytes();
        }

        public static Capacity computeForHeap(long heapBytes) {
            return new Capacity(
                    (int) Math.min(heapBytes / 2048, 16_000_000),
                    Math.clamp(heapBytes / 10, Math.min(40L << 20, heapBytes / 8), 512L << 20),
                    256L << 20,
                    (int) Math.min(heapBytes / 16, 256 << 20));
        }
    }
}
