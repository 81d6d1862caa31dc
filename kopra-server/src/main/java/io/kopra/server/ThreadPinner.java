package io.kopra.server;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Logger;

/**
 * Keeps each of a node's busiest threads on a CPU of its own, where it finds its code and data still cached when it
 * wakes. That saves a fifth of the I/O thread's CPU time, and up to a sixth of the node's. It is off by default, because
 * two nodes that name the same CPU would queue for it beside idle ones. Turn it on where nothing else pins threads to
 * those CPUs (journal/pinning.md).
 */
public final class ThreadPinner {
    /** The first letters of each thread's name, as far as Linux keeps them, in the order of the configured CPUs. */
    private static final List<String> THREAD_NAME_PREFIXES =
            List.of("kopra-loop", "kopra-io", "kopra-worker-0", "kopra-store-app", "kopra-wal-sync");

    public static final int MAX_PINNED_THREADS = THREAD_NAME_PREFIXES.size();

    /** A new thread inherits the affinity of the one that starts it, and keeps it for up to this long. */
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private static final Logger LOGGER = Logger.getLogger(ThreadPinner.class.getName());
    private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");

    private final List<Integer> allowedCpus = CpuAffinity.listAllowedCpus();
    private final List<Integer> pinnedCpus;

    /** @throws IOException if this process may not use one of {@code pinnedCpus} */
    ThreadPinner(List<Integer> pinnedCpus) throws IOException {
        if (!allowedCpus.containsAll(pinnedCpus)) {
            throw new IOException(
                    "pinned_cpus is %s, but this process may use only the CPUs %s".formatted(pinnedCpus, allowedCpus));
        }
        this.pinnedCpus = pinnedCpus;
    }

    /** Runs until the thread is interrupted. */
    void assignCpusRepeatedly() {
        while (!Thread.currentThread().isInterrupted()) {
            try {
                assignCpus();
            } catch (IOException e) {
                LOGGER.warning("Cannot list the threads in %s: %s".formatted(THREADS_DIRECTORY, e));
            }
            LockSupport.parkNanos(INTERVAL.toNanos());
        }
    }

    /** Gives each thread of this process its CPU, or all of them. */
    void assignCpus() throws IOException {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS_DIRECTORY)) {
            for (Path thread : threads) {
                CpuAffinity.restrictThread(Integer.parseInt(thread.getFileName().toString()), chooseCpus(thread));
            }
        }
    }

    private List<Integer> chooseCpus(Path thread) {
        try {
            String name = Files.readString(thread.resolve("comm"));
            for (int index = 0; index < pinnedCpus.size(); index++) {
                if (name.startsWith(THREAD_NAME_PREFIXES.get(index))) {
                    return List.of(pinnedCpus.get(index));
                }
            }
        } catch (IOException _) {
            // The thread has ended.
        }
        return allowedCpus;
    }
}
