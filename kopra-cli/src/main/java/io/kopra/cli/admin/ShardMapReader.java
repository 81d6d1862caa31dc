package io.kopra.cli.admin;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.AdminClient;
import java.time.Duration;
import java.util.concurrent.ExecutionException;

/** Fetches the shard map for commands that call nodes directly. */
public final class ShardMapReader {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private ShardMapReader() {}

    /** Returns the map of the first seed that answers, and retries until {@code timeout}. */
    public static ShardMap fetchShardMap(AdminClient admin, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            try {
                return admin.fetchShardMap(Duration.ofNanos(deadlineNanos - System.nanoTime()))
                        .get();
            } catch (ExecutionException e) {
                if (!(e.getCause() instanceof KopraException failure)) {
                    throw new IllegalStateException(e);
                }
                boolean hasTime = deadlineNanos - System.nanoTime() > 2 * RETRY_DELAY.toNanos();
                if (failure.getCode() != ErrorCode.UNAVAILABLE || !hasTime) {
                    throw new KopraException(
                            failure.getCode(),
                            "No node returned the shard map. "
                                    + failure.getError().getMessage());
                }
            }
            Thread.sleep(RETRY_DELAY);
        }
    }
}
