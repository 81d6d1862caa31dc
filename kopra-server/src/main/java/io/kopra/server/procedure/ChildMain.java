package io.kopra.server.procedure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kopra.api.Procedure;
import io.kopra.server.reactor.ClassLoadingActivity;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.net.StandardProtocolFamily;
import java.net.URLEncoder;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;

/** The child process in which a node runs the calls that could kill it. */
public final class ChildMain {
    /** Says in a line of output that the process accepts calls. The URL-encoded names of the jars' procedures follow. */
    static final String READY_MARKER = "kopra-child-process-ready";

    static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

    private static final Duration TICK = Duration.ofMillis(200);

    private static final double MAX_OLD_GENERATION_FRACTION = 0.95;

    /** Code runs cold here, and each read is a round trip. */
    private static final int TIMEOUT_FACTOR = 2;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Set<ChildSession> sessions = ConcurrentHashMap.newKeySet();
    private final Path socketFile;
    private final Duration timeout;
    private final boolean isResident;
    private final Map<String, Procedure> procedures;
    private volatile long lastCallNanos;

    /** A procedure may replace {@link System#out} while it loads. */
    private final PrintStream standardOutput = System.out;

    private ChildMain(String[] arguments) throws IOException {
        socketFile = Path.of(arguments[0]);
        timeout = Duration.parse(arguments[1]).multipliedBy(TIMEOUT_FACTOR);
        isResident = Boolean.parseBoolean(arguments[2]);
        procedures = Procedures.loadProcedures(
                Arrays.stream(arguments).skip(3).map(Path::of).toList());
        lastCallNanos = System.nanoTime();
    }

    /** The arguments are the socket file, the procedure timeout, whether the process stays when idle, and the jars. */
    public static void main(String[] arguments) throws IOException {
        Installation.preloadJdkFiles();
        PrintStream errorOutput = System.err;
        ChildMain child;
        try {
            child = new ChildMain(arguments);
        } catch (IOException e) {
            // The node reports the last lines of the output, and those of a stack trace lack the cause.
            errorOutput.println(e.getMessage());
            Runtime.getRuntime().halt(1);
            return;
        }
        child.exitAfterTask(child::acceptCalls);
        child.exitAfterTask(child::timeCalls);
        // The node never writes to standard input, which closes however the node ends.
        child.exitAfterTask(() -> System.in.read());
    }

    private void exitAfterTask(Callable<?> task) {
        var _ = threads.submit(() -> {
            try {
                return task.call();
            } finally {
                exitProcess();
            }
        });
    }

    private void exitProcess() {
        ChildProcess.deleteSocketFile(socketFile);
        Runtime.getRuntime().halt(0);
    }

    private boolean acceptCalls() throws IOException {
        try (ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            server.bind(UnixDomainSocketAddress.of(socketFile));
            standardOutput.println(procedures.entrySet().stream()
                    .filter(entry -> Procedures.isFromJar(entry.getValue()))
                    .map(entry -> " " + URLEncoder.encode(entry.getKey(), UTF_8))
                    .collect(Collectors.joining("", READY_MARKER, "")));
            while (true) {
                ChildSession session = new ChildSession(new CallConnection(server.accept()), this::exitProcess);
                sessions.add(session);
                threads.execute(() -> {
                    session.runCalls(procedures, () -> lastCallNanos = System.nanoTime());
                    sessions.remove(session);
                });
            }
        }
    }

    /** Returns when a process that is not resident is idle, or when a call is overdue, which only an exit is certain to stop. */
    private boolean timeCalls() throws InterruptedException {
        boolean hasOverdueCall = false;
        Duration initializerTime = Duration.ZERO;
        boolean wasIdle = false;
        while (!hasOverdueCall) {
            boolean isIdle = sessions.stream().noneMatch(ChildSession::isRunningCall)
                    && System.nanoTime() - lastCallNanos >= IDLE_TIMEOUT.toNanos();
            if (isIdle && !isResident) {
                break;
            }
            if (isIdle && !wasIdle) {
                // Returns the unused heap to the operating system.
                System.gc();
            }
            wasIdle = isIdle;
            Thread.sleep(TICK);
            if (isHeapFull()) {
                Runtime.getRuntime().halt(ChildProcess.OUT_OF_MEMORY_STATUS);
            }
            initializerTime = sessions.stream().anyMatch(ChildSession::isInitializingClass)
                    ? initializerTime.plus(TICK)
                    : Duration.ZERO;
            boolean isInitializingClass = initializerTime.isPositive()
                    && initializerTime.compareTo(ClassLoadingActivity.MAX_LOADING_TIME) < 0;
            for (ChildSession session : sessions) {
                hasOverdueCall |= session.abortIfOverdue(TICK, timeout, isInitializingClass);
            }
        }
        return hasOverdueCall;
    }

    /** With a full old generation, the JVM would collect for many seconds before it reports that the heap is exhausted. */
    private static boolean isHeapFull() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("Tenured Gen"))
                .map(MemoryPoolMXBean::getCollectionUsage)
                .anyMatch(usage -> usage.getUsed() > usage.getMax() * MAX_OLD_GENERATION_FRACTION);
    }
}
