package io.kopra.server.loop;

/** The steps of an iteration that follow its events. {@link EventLoop} calls them in this order, on its thread. */
public interface IterationHandler {
    /** Flushes, and returns the monotonic time of the next due work. */
    long finishIteration();

    /** Receives the monotonic time until which the next iteration is delayed, or 0 if it is not. */
    default void announceDelay(long endNanos) {}
}
