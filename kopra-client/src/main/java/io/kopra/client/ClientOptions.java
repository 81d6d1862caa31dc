package io.kopra.client;

import java.time.Duration;

/**
 * Tuning of one client.
 *
 * @param batchInterval under load, the time between two writes to a node. An idle connection does not wait.
 * @param maxInFlightRequests past this many unfinished reads and commits, a new one fails with {@code OVERLOADED}
 * @param maxInFlightBytes the same limit for the sum of their encoded sizes
 */
public record ClientOptions(Duration batchInterval, int maxInFlightRequests, long maxInFlightBytes) {
    public static final ClientOptions DEFAULT = new ClientOptions(Duration.ofMillis(1), 262_144, 256 << 20);

    public ClientOptions {
        if (batchInterval.isNegative() || maxInFlightRequests <= 0 || maxInFlightBytes <= 0) {
            throw new IllegalArgumentException(
                    "batchInterval=%s must not be negative; maxInFlightRequests=%d and maxInFlightBytes=%d must be positive"
                            .formatted(batchInterval, maxInFlightRequests, maxInFlightBytes));
        }
    }
}
