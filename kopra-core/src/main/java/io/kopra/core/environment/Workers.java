package io.kopra.core.environment;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs work that may block, such as store reads and procedures, off the event loop. */
public interface Workers {
    /**
     * Runs {@code job} on another thread and passes its result to {@code onResult} on the event loop. Jobs may finish
     * in any order, and one that blocks must not delay the others. A job that throws stops the process.
     */
    <T> void submitJob(Supplier<T> job, Consumer<T> onResult);

    /**
     * Like {@link #submitJob}, for a job that reads no disk and takes less time than a hand-off to another thread. It may
     * run before this call returns; {@code onResult} never does.
     */
    default <T> void submitShortJob(Supplier<T> job, Consumer<T> onResult) {
        submitJob(job, onResult);
    }

    /**
     * Like {@link #submitJob}, for a job that usually takes microseconds, but may block or never return. The event loop's thread
     * may run it between two events, provided that another thread continues the loop if it takes long.
     */
    default <T> void submitInlineableJob(Supplier<T> job, Consumer<T> onResult) {
        submitJob(job, onResult);
    }

    /** Like {@link #submitInlineableJob}, for a job whose result goes only to a client. It may wait until the iteration's frames are sent. */
    default <T> void submitDeferrableJob(Supplier<T> job, Consumer<T> onResult) {
        submitJob(job, onResult);
    }

    /** Returns what to add to the CPU time of the event loop's thread, to get that of the loop itself without any jobs. */
    default long getLoopCpuOffsetNanos() {
        return 0;
    }

    /** Returns the number of jobs that can compute at the same time. */
    default int getProcessorCount() {
        return 1;
    }
}
