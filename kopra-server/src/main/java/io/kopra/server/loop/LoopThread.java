package io.kopra.server.loop;

/** The thread on which an {@link EventLoop} runs, and the socket I/O that shares that thread, if any. */
public interface LoopThread {
    /** Runs {@code iterations} on the thread. */
    void startIterations(Runnable iterations);

    /** Reads the sockets that are ready, without blocking. Called on the thread. */
    void readSockets();

    /** Writes what the iteration has queued for the sockets. Called on the thread. */
    void writeSockets();

    /** Blocks until {@link #wakeUp}, socket I/O or the timeout, which is positive. Called on the thread. */
    void awaitWakeUp(long timeoutNanos);

    /** Ends the current or the next {@link #awaitWakeUp}. Any thread may call this. */
    void wakeUp();
}
