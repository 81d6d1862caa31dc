package io.kopra.server.procedure;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.collect.EvictingQueue;
import io.kopra.core.proto.IsolatedCall;
import io.kopra.core.proto.IsolatedEvent;
import io.kopra.server.launch.JvmOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.SocketException;
import java.net.URLDecoder;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.Logger;
import java.util.stream.Collectors;

/** A JVM that runs {@link ChildMain}. It exits when the node does and, unless it is resident, after a minute without a call. */
final class ChildProcess {
    /** The exit status of {@code -XX:+ExitOnOutOfMemoryError}. */
    static final int OUT_OF_MEMORY_STATUS = 3;

    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(2);
    private static final Logger LOGGER = Logger.getLogger(ChildProcess.class.getPackageName());
    private static final Set<String> JVM_OPTION_VARIABLES =
            Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");
    private static final int MAX_REPORTED_LINES = 20;

    /** A socket's path has at most 107 bytes, of which the last two names take up to 44. */
    private static final int MAX_DIRECTORY_BYTES = 60;

    record Settings(List<Path> jars, Duration procedureTimeout, int heapMib) {}

    private final Settings settings;
    private final Path socketFile;
    private final Process process;
    private final Deque<CallConnection> idleConnections = new ArrayDeque<>();
    private final FutureTask<Long> readyNanos = new FutureTask<>(this::readUntilReady);
    private final AtomicBoolean hasRunCall = new AtomicBoolean();
    private volatile boolean isStopped;
    private volatile Set<String> jarProcedureNames = Set.of();

    /** Starts the process. {@link #awaitStart} waits until it accepts calls. */
    ChildProcess(Settings settings, boolean isResident) throws IOException {
        this.settings = settings;
        socketFile = createSocketFilePath(Path.of(System.getProperty("java.io.tmpdir")));
        ProcessBuilder builder = new ProcessBuilder(createCommand(isResident)).redirectErrorStream(true);
        // The command has the options that a child needs. Others may bind the node's ports, or choose another
        // collector.
        builder.environment().keySet().removeAll(JVM_OPTION_VARIABLES);
        try {
            process = Installation.startJava(builder);
        } catch (IOException e) {
            deleteSocketFile(socketFile);
            throw e;
        }
        var _ = process.onExit().thenRun(() -> {
            deleteSocketFile(socketFile);
            closeIdleConnections();
        });
        Thread.ofPlatform().name("kopra-child-start").daemon().start(readyNanos);
    }

    /** Creates a directory that only the node's user can enter, and returns a path in it that a socket can have. */
    static Path createSocketFilePath(Path temporaryDirectory) throws IOException {
        boolean isShort = temporaryDirectory.toAbsolutePath().toString().getBytes(UTF_8).length <= MAX_DIRECTORY_BYTES;
        return Files.createTempDirectory(isShort ? temporaryDirectory : Path.of("/tmp"), "kopra-procedures")
                .resolve("socket");
    }

    /** Procedures and the JVM may print anything while the process starts. Later output is discarded. */
    private long readUntilReady() throws IOException {
        EvictingQueue<String> lastLines = EvictingQueue.create(MAX_REPORTED_LINES);
        try (BufferedReader output = process.inputReader(UTF_8)) {
            for (String line; (line = output.readLine()) != null; ) {
                int markerIndex = line.indexOf(ChildMain.READY_MARKER);
                if (markerIndex >= 0) {
                    jarProcedureNames = Splitter.on(' ')
                            .splitToStream(line.substring(markerIndex))
                            .skip(1)
                            .map(name -> URLDecoder.decode(name, UTF_8))
                            .collect(Collectors.toUnmodifiableSet());
                    return System.nanoTime();
                }
                lastLines.add(line);
            }
        }
        String message = "A child process for procedures exited while it started: " + String.join("\n", lastLines);
        if (!isStopped) {
            LOGGER.severe(message);
        }
        throw new IOException(message);
    }

    /** Throws {@link IOException} with the last output of the process if that has exited instead. */
    void awaitStart() throws IOException, InterruptedException {
        awaitStart(Duration.ofNanos(Long.MAX_VALUE));
    }

    void awaitStart(Duration timeout) throws IOException, InterruptedException {
        try {
            readyNanos.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
            throw new IOException(
                    "A child process did not load the procedures within %d s".formatted(timeout.toSeconds()), e);
        } catch (ExecutionException e) {
            throw new IOException(Throwables.getRootCause(e).getMessage(), e);
        }
    }

    /** The process must have started. */
    Set<String> getJarProcedureNames() {
        return jarProcedureNames;
    }

    /** Stops the process if it has started, and its socket file is gone or its timer completes no tick within {@code timeout}. */
    void stopIfUnresponsive(Duration timeout) throws InterruptedException {
        if (readyNanos.state() != Future.State.SUCCESS || !isAlive()) {
            return;
        }
        FutureTask<IsolatedEvent> probe = new FutureTask<>(() -> {
            try (CallConnection connection = openConnection()) {
                connection.sendMessage(IsolatedCall.getDefaultInstance());
                return connection.receiveMessage(IsolatedEvent.parser());
            }
        });
        Thread.ofPlatform().name("kopra-child-probe").daemon().start(probe);
        try {
            var _ = probe.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException _) {
            // Opening the connection has checked the socket file. The process has exited, or the node lacks a
            // descriptor.
        } catch (TimeoutException _) {
            // The node itself may have been paused, so the probe gets the time of awaitExit too.
            if (!awaitExit() && !probe.isDone()) {
                stopUnusableProcess("It has not answered for %d s".formatted(timeout.toSeconds()));
            }
        }
    }

    private void stopUnusableProcess(String reason) throws InterruptedException {
        LOGGER.warning("Replacing a child process for procedures: pid=%d, reason=%s".formatted(process.pid(), reason));
        stopProcess();
        boolean _ = awaitExit();
    }

    /** Returns whether only the call that follows can end the started process. That is true at most once. */
    boolean claimFirstCall() {
        return !hasRunCall.getAndSet(true)
                && System.nanoTime() - readyNanos.resultNow() < ChildMain.IDLE_TIMEOUT.toNanos() / 2;
    }

    void stopProcess() {
        isStopped = true;
        process.destroyForcibly();
    }

    boolean isStopped() {
        return isStopped;
    }

    static void deleteSocketFile(Path socketFile) {
        boolean _ = socketFile.toFile().delete();
        boolean _ = socketFile.toFile().getParentFile().delete();
    }

    boolean isAlive() {
        return process.isAlive();
    }

    /** Stops the process if its socket file has been deleted. */
    CallConnection acquireConnection() throws IOException, InterruptedException {
        synchronized (this) {
            if (!idleConnections.isEmpty()) {
                return idleConnections.pop();
            }
        }
        return openConnection();
    }

    private CallConnection openConnection() throws IOException, InterruptedException {
        try {
            return new CallConnection(SocketChannel.open(UnixDomainSocketAddress.of(socketFile)));
        } catch (SocketException e) {
            // A process that is exiting has deleted the file itself.
            if (Files.notExists(socketFile) && !awaitExit()) {
                stopUnusableProcess("Its socket file %s has been deleted".formatted(socketFile));
            }
            throw e;
        }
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

    /** Returns whether the exit status is that of SIGHUP, SIGINT or SIGTERM. */
    boolean hasTerminationStatus() {
        return Set.of(129, 130, 143).contains(process.exitValue());
    }

    int getExitStatus() {
        return process.exitValue();
    }

    /** The management agent's properties would make the child bind the node's JMX port. */
    static List<String> selectInheritedOptions(List<String> nodeOptions) {
        return nodeOptions.stream()
                .filter(option -> option.matches("(?s)(-D|--add-|--enable-|--sun-misc-|-ea|-Xss).*"))
                .filter(option -> !option.startsWith("-Dcom.sun.management."))
                .toList();
    }

    private List<String> createCommand(boolean isResident) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "-Xmx" + settings.heapMib() + "m",
                "-XX:+ExitOnOutOfMemoryError",
                // The old generation bounds the live memory, so it gets most of the heap.
                "-XX:NewRatio=9",
                "-XX:-ShrinkHeapInSteps",
                "-XX:-UsePerfData"));
        // A failover starts this process when the machine has the least CPU time to spare.
        command.addAll(JvmOptions.SERIAL_COLLECTOR);
        command.addAll(
                selectInheritedOptions(ManagementFactory.getRuntimeMXBean().getInputArguments()));
        command.addAll(List.of(
                ChildMain.class.getName(),
                socketFile.toString(),
                settings.procedureTimeout().toString(),
                String.valueOf(isResident)));
        settings.jars().forEach(jar -> command.add(jar.toString()));
        return command;
    }
}
