package io.kopra.core.environment;

/** Shows the event loop how one worker thread spends its time. No method waits for that thread. */
public interface ThreadClock {
    /** Returns the CPU time that the thread has used. */
    long getCpuNanos();

    /**
     * Returns whether the thread is blocked in a wait that its job chose, such as a sleep, a lock or a socket. A wait
     * for a processor, for the store or for class loading is the node's.
     */
    boolean isBlockedByJob();

    /** Returns a count that grows whenever the thread defines or initializes a class of a procedure jar. */
    default long getLoadedClassCount() {
        return 0;
    }

    /** Returns whether the thread is loading or initializing a class of a procedure jar. */
    default boolean isLoadingClass() {
        return false;
    }
}
