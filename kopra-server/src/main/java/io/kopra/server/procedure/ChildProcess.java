package io.kopra.server.procedure;

import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** A JVM that runs {@link ChildMain}. It exits when the node does, and after a minute without a call. */
final class ChildProcess {
    /** The exit status of {@code -XX:+ExitOnOutOfMemoryError}. */
    static final int OUT_OF_MEMORY_STATUS = 3;

    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(2);

    record Settings(List<Path> jars, Duration procedureTimeout, int heapMib) {}

    private final Settings settings;
    private final Path socketFile;
    private final Process process;
    private final Deque<CallConnection> idleConnections = new ArrayDeque<>();

    /** Returns when the process accepts calls. */
    ChildProcess(Settings settings) throws IOException {
        this.settings = settings;
        // Only the node's user can enter a temporary directory.
        socketFile = Files.createTempDirectory("kopra-procedures").resolve("socket");
        try {
            process = new ProcessBuilder(createCommand())
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
        } catch (IOException e) {
            deleteSocketFile(socketFile);
            throw e;
        }
        var _ = process.onExit().thenRun(() -> {
            deleteSocketFile(socketFile);
            closeIdleConnections();
        });
        try (InputStream output = process.getInputStream()) {
            if (output.read() < 0) {
                throw new IOException("The process exited while it started");
            }
        }
    }

    static void deleteSocketFile(Path socketFile) {
        boolean _ = socketFile.toFile().delete();
        boolean _ = socketFile.toFile().getParentFile().delete();
    }

    boolean isAlive() {
        return process.isAlive();
    }

    CallConnection acquireConnection() throws IOException {
        synchronized (this) {
            if (!idleConnections.isEmpty()) {
                return idleConnections.pop();
            }
        }
        return new CallConnection(SocketChannel.open(UnixDomainSocketAddress.of(socketFile)));
    }

    /** {@code isReusable} says that the connection's call has ended with a result. */
    synchronized void releaseConnection(CallConnection connection, boolean isReusable) {
        if (isReusable && isAlive()) {
            idleConnections.push(connection);
        } else {
            connection.close();
        }
    }

    private synchronized void closeIdleConnections() {
        idleConnections.forEach(CallConnection::close);
        idleConnections.clear();
    }

    /** Called after a connection has broken. Returns false if that has another cause, as the process is still alive. */
    boolean awaitExit() throws InterruptedException {
        return process.waitFor(EXIT_TIMEOUT);
    }

    boolean hasExhaustedHeap() {
        return process.exitValue() == OUT_OF_MEMORY_STATUS;
    }

    int getExitStatus() {
        return process.exitValue();
    }

    private List<String> createCommand() {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "-Xmx" + settings.heapMib() + "m",
                "-XX:+ExitOnOutOfMemoryError",
                // The old generation bounds the live memory, so it gets most of the heap.
                "-XX:NewRatio=9",
                // A failover starts this process when the machine has the least CPU time to spare.
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                // The first byte on standard output says that the process is ready.
                "-Xlog:disable",
                "-XX:+DisplayVMOutputToStderr"));
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> option.matches("(?s)(-D|--add-|--enable-|--sun-misc-|-ea).*"))
                .forEach(command::add);
        command.addAll(List.of(
                ChildMain.class.getName(),
                socketFile.toString(),
                settings.procedureTimeout().toString()));
        settings.jars().forEach(jar -> command.add(jar.toString()));
        return command;
    }
}
