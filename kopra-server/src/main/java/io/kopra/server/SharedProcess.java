package io.kopra.server;

import io.kopra.server.transport.IoThreads;
import org.jspecify.annotations.Nullable;

/** Experiment: what several nodes in one JVM share besides the heap and the compiler (journal/several-loops.md). */
final class SharedProcess {
    static int nodeCount = 1;
    static @Nullable IoThreads ioThreads;

    private SharedProcess() {}
}
