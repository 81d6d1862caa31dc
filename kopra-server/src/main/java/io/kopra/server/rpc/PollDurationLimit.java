package io.kopra.server.rpc;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Decides which unary calls a poll admits. A poll is one pass of an I/O thread over its readable sockets, after which it
 * runs its tasks. A pause or a busy processor makes a few polls slow without an overload, so a token bucket admits their
 * calls. A lasting overload empties it (journal/slow_poll_refuses_unary_calls.md). Used by one I/O thread.
 */
final class PollDurationLimit {
    /** A poll admits at least this many calls, so that a pause of a lightly loaded node refuses none. */
    private static final int MIN_CALLS_PER_POLL = 256;

    /** A poll that has taken this long is behind, and each of its remaining calls needs a token. */
    private static final long SLOW_POLL_NANOS = Duration.ofMillis(40).toNanos();

    /** A poll that has taken this long refuses its remaining calls despite any token, because responses wait for its end. */
    private static final long MAX_POLL_NANOS = Duration.ofMillis(250).toNanos();

    private static final int MAX_TOKEN_COUNT = 4_000;
    private static final double NANOS_PER_TOKEN = Duration.ofSeconds(1).toNanos() / 2_000.0;

    private final LongSupplier nanoClock;
    private int callCount;
    private long startNanos;
    private double tokenCount = MAX_TOKEN_COUNT;

    PollDurationLimit(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        startNanos = nanoClock.getAsLong();
    }

    /** Returns whether the current poll admits one more call. {@code ioThread} runs its tasks when the poll has ended. */
    boolean admitCall(Executor ioThread) {
        if (callCount++ == 0) {
            long nowNanos = nanoClock.getAsLong();
            tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + (nowNanos - startNanos) / NANOS_PER_TOKEN);
            startNanos = nowNanos;
            ioThread.execute(() -> callCount = 0);
        }
        if (callCount <= MIN_CALLS_PER_POLL) {
            return true;
        }
        long elapsedNanos = nanoClock.getAsLong() - startNanos;
        return elapsedNanos < SLOW_POLL_NANOS || (elapsedNanos < MAX_POLL_NANOS && tryAcquireToken());
    }

    private boolean tryAcquireToken() {
        if (tokenCount < 1) {
            return false;
        }
        tokenCount--;
        return true;
    }
}
