package io.kopra.server;

import io.kopra.core.model.UnsupportedVersionException;
import io.kopra.server.config.NodeConfig;
import io.kopra.server.launch.SiblingProcesses;
import io.kopra.server.metrics.LogFormatter;
import io.kopra.server.procedure.Installation;
import io.kopra.server.procedure.Procedures;
import io.kopra.server.scheduling.BackgroundScheduler;
import io.netty.util.ResourceLeakDetector;
import java.io.IOException;
import java.security.Security;
import java.util.concurrent.atomic.AtomicReference;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** Runs a node as the only job of its JVM. */
public final class NodeProcess {
    private static final Logger LOGGER = LogFormatter.SHUTDOWN_LOGGER;

    /** EX_SOFTWARE of sysexits.h. */
    static final int FATAL_ERROR_STATUS = 70;

    private static final int REFUSAL_STATUS = 1;

    static final int NAME_CACHE_SECONDS = 1;

    private NodeProcess() {}

    /**
     * Runs the node until SIGTERM or SIGINT, which stop it and {@code siblings} cleanly and end the JVM with status 0.
     *
     * @throws IOException with a one-line message, if the node cannot start
     */
    public static void run(NodeConfig config, SiblingProcesses siblings) throws IOException, InterruptedException {
        LogFormatter.installHandler(config.nodeName());
        AtomicReference<NodeServer> startedServer = new AtomicReference<>();
        Thread shutdownHook = new Thread(() -> stopProcess(startedServer.get(), siblings), "kopra-shutdown");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        NodeServer server;
        try {
            configureLibraries();
            Installation.preloadJdkFiles();
            server = NodeServer.start(config);
            startedServer.set(server);
        } finally {
            if (startedServer.get() == null) {
                // The hook would replace the exit status of the failure with 0.
                Runtime.getRuntime().removeShutdownHook(shutdownHook);
            }
        }
        Thread.setDefaultUncaughtExceptionHandler(NodeProcess::handleUncaughtException);
        BackgroundScheduler.startThread(
                () -> server.findInstance().map(NodeInstance::readLoad).orElse(BackgroundScheduler.NodeLoad.NONE));
        LOGGER.info("The node has started: pid=" + ProcessHandle.current().pid());
        server.awaitTermination();
    }

    /** Replaces the JVM-wide defaults that do not suit a node. It must precede the first name lookup. */
    public static void configureLibraries() {
        // Netty's default records a stack trace for one buffer in 128, which took 4% of the I/O thread's time.
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        // With the defaults of 30 s and 10 s, a peer that returns at a new IP address stays unreachable for that long.
        Security.setProperty("networkaddress.cache.ttl", String.valueOf(NAME_CACHE_SECONDS));
        Security.setProperty("networkaddress.cache.negative.ttl", String.valueOf(NAME_CACHE_SECONDS));
    }

    /** A thread that a procedure's jar has started holds none of the node's state, and would fail on all nodes at once. */
    private static void handleUncaughtException(Thread thread, Throwable failure) {
        if (Procedures.isProcedureThread(thread)) {
            LOGGER.log(Level.WARNING, "A thread of a procedure has failed: " + thread.getName(), failure);
        } else {
            haltProcess(failure);
        }
    }

    /** Stops at once, with no shutdown hook: after a failed sync or a violated invariant, nothing more may be written. */
    public static void haltProcess(Throwable failure) {
        try {
            String threadName = Thread.currentThread().getName();
            if (failure instanceof UnsupportedVersionException) {
                LOGGER.severe("Stopping: " + failure.getMessage());
            } else {
                LOGGER.log(
                        Level.SEVERE, "Halting after a fatal error on thread " + threadName + ": " + failure, failure);
            }
            LogFormatter.flushRecords();
        } finally {
            Runtime.getRuntime()
                    .halt(failure instanceof UnsupportedVersionException ? REFUSAL_STATUS : FATAL_ERROR_STATUS);
        }
    }

    /** {@code server} is null during the start, which may end at any point, as in a crash. */
    private static void stopProcess(@Nullable NodeServer server, SiblingProcesses siblings) {
        try {
            siblings.requestStop();
            if (server != null) {
                server.close();
            }
            siblings.awaitExit();
            LOGGER.info("The node has stopped");
            LogFormatter.flushRecords();
        } catch (IOException | RuntimeException e) {
            haltProcess(e);
        }
        // The JVM would report the signal as status 143, which service managers count as a failure.
        Runtime.getRuntime().halt(0);
    }
}
