package io.kopra.server.procedure;

import static io.kopra.server.Fixtures.TIMEOUT;
import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import com.sun.management.HotSpotDiagnosticMXBean;
import io.kopra.api.BufferedTransaction;
import io.kopra.api.Key;
import io.kopra.api.Procedure;
import io.kopra.api.ReadVersion;
import io.kopra.api.TimerChanges;
import io.kopra.api.Transaction;
import io.kopra.api.proto.Timer;
import io.kopra.core.transaction.ProcedureAbortedException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("multi-process")
public class ChildProcessTest {
    @TempDir
    private Path directory;

    private IsolatedRunner runner;

    /** Prints while it loads, and then takes long enough for a node to connect too early. */
    public static final class PrintingEcho extends ProceduresTest.Echo {
        public PrintingEcho() throws InterruptedException {
            System.out.print("loading\nstill loading");
            System.out.flush();
            Thread.sleep(500);
        }
    }

    public static final class TimerProcedure extends ProceduresTest.Echo {
        @Override
        public ByteString execute(Transaction transaction, ByteString argument) {
            transaction.scheduleCall(Key.fromText("new"), Instant.ofEpochMilli(5), "echo", argument);
            return ByteString.copyFromUtf8(List.of(
                            transaction.cancelCall(Key.fromText("absent")),
                            transaction.cancelCall(Key.fromText("cancelled")),
                            transaction.resumeCall(Key.fromText("resumed")))
                    .toString());
        }
    }

    /** Returns its process's socket file, or the JVM option that its argument names. */
    public static final class ProcessInspector extends ProceduresTest.Echo {
        @Override
        public ByteString execute(Transaction transaction, ByteString argument) {
            return ByteString.copyFromUtf8(
                    argument.toStringUtf8().equals("socket")
                            ? Splitter.on(' ')
                                    .splitToList(System.getProperty("sun.java.command"))
                                    .get(1)
                            : ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                                    .getVMOption(argument.toStringUtf8())
                                    .getValue());
        }
    }

    public static final class NeverLoadedEcho extends ProceduresTest.Echo {
        public NeverLoadedEcho() throws InterruptedException {
            Thread.sleep(Duration.ofMinutes(10));
        }
    }

    /** Its argument names the file that its static initializer waits for. */
    public static final class SlowlyInitializedProcedure implements Procedure {
        private static final String FILE_PROPERTY = "awaited_file";

        private static final class Model {
            static final long PID = awaitFile();

            private static long awaitFile() {
                while (Files.notExists(Path.of(System.getProperty(FILE_PROPERTY)))) {
                    LockSupport.parkNanos(10_000_000);
                }
                return ProcessHandle.current().pid();
            }
        }

        @Override
        public String getName() {
            return "echo";
        }

        @Override
        public ByteString execute(Transaction transaction, ByteString argument) {
            if (argument.isEmpty()) {
                return ByteString.copyFromUtf8("" + ProcessHandle.current().pid());
            }
            System.setProperty(FILE_PROPERTY, argument.toStringUtf8());
            return ByteString.copyFromUtf8("" + Model.PID);
        }
    }

    @AfterEach
    void stopProcesses() {
        if (runner != null) {
            runner.stopProcesses();
        }
    }

    @Test
    void bindsItsSocketWhateverTheLengthOfTheTemporaryDirectory() throws IOException {
        for (int nameLength = 1; nameLength < 100; nameLength++) {
            Path socketFile =
                    ChildProcess.createSocketFilePath(Files.createDirectory(directory.resolve("x".repeat(nameLength))));
            try (ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
                server.bind(UnixDomainSocketAddress.of(socketFile));
                assertThat(socketFile).exists();
            } finally {
                ChildProcess.deleteSocketFile(socketFile);
            }
        }
    }

    @Test
    void doesNotInheritTheJmxPort() {
        assertThat(ChildProcess.selectInheritedOptions(
                        List.of("-Dcom.sun.management.jmxremote.port=1", "-Dname=value")))
                .containsExactly("-Dname=value");
    }

    @Test
    void reportsWhyItCannotStart() throws IOException {
        createRunner("example.Absent", Duration.ofMinutes(1));

        assertThatThrownBy(() -> runProcedure("")).hasMessageContainingAll("exited while it started", "example.Absent");
    }

    @Test
    void startsAlthoughAProcedurePrintsWhileItLoads() throws IOException {
        createRunner(PrintingEcho.class.getName(), Duration.ofMinutes(1));

        assertThat(runProcedure("argument")).isEqualTo("argument");
    }

    @Test
    void callThatWaitsForTheStartEndsAtItsInterrupt() throws IOException {
        createRunner(NeverLoadedEcho.class.getName(), Duration.ofMinutes(1));
        Thread.currentThread().interrupt();

        assertThatThrownBy(() -> runProcedure("")).hasMessageContaining("InterruptedException");
    }

    @Test
    void keepsTheProcessInWhichAStaticInitializerOutlastsTheTimeout() throws Exception {
        createRunner(SlowlyInitializedProcedure.class.getName(), Duration.ofMillis(500));
        Path file = directory.resolve("initialized");
        String pid = runProcedure("");

        CompletableFuture<String> call = CompletableFuture.supplyAsync(
                () -> runProcedure(file.toString()), Thread.ofPlatform().daemon()::start);
        // This is three times the child's timeout. ChildStallTest covers the node's answer meanwhile.
        assertThatThrownBy(() -> call.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        Files.createFile(file);

        assertThat(call).succeedsWithin(TIMEOUT).isEqualTo(pid);
        assertThat(runProcedure(file.toString())).isEqualTo(pid);
    }

    @Test
    void hasSafepointsInCountedLoops() throws IOException {
        createRunner(ProcessInspector.class.getName(), Duration.ofMinutes(1));

        assertThat(runProcedure("UseCountedLoopSafepoints")).isEqualTo("true");
    }

    @Test
    void replacesAProcessWhoseSocketFileIsDeleted() throws IOException {
        createRunner(ProcessInspector.class.getName(), Duration.ofMinutes(1));
        String firstSocketFile = runProcedure("socket");
        Files.delete(Path.of(firstSocketFile));

        runner.checkSharedProcess(new Installation(List.of()));

        String secondSocketFile = runProcedure("socket");
        assertThat(secondSocketFile).isNotEqualTo(firstSocketFile);

        Files.delete(Path.of(secondSocketFile));
        // A failure closes the only connection.
        assertThatThrownBy(() -> runProcedure("AbsentOption")).asString().contains("AbsentOption");
        assertThatThrownBy(() -> runProcedure("socket")).isInstanceOf(ProcedureAbortedException.class);
        assertThat(runProcedure("socket")).isNotEqualTo(secondSocketFile);
    }

    @Test
    void stopsOnlyAProcessThatDoesNotAnswer() throws Exception {
        Path jar = ProceduresTest.writeJar(directory, ProcessInspector.class.getName());
        ChildProcess process =
                new ChildProcess(new ChildProcess.Settings(List.of(jar), Duration.ofMinutes(1), 64), true);
        try {
            process.awaitStart();
            process.stopIfUnresponsive(Duration.ofMinutes(1));
            assertThat(process.isAlive()).isTrue();

            ProcessHandle child = ProcessHandle.current()
                    .children()
                    .filter(handle -> readCommandLine(handle).contains(jar.toString()))
                    .findFirst()
                    .orElseThrow();
            assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + child.pid())
                            .start()
                            .waitFor())
                    .isZero();
            process.stopIfUnresponsive(Duration.ofMillis(100));

            assertThat(process.isStopped()).isTrue();
            waitUntil("the process exits", () -> !process.isAlive());
        } finally {
            process.stopProcess();
        }
    }

    /** {@link ProcessHandle#info} truncates a long command line. */
    private static String readCommandLine(ProcessHandle process) {
        try {
            return Files.readString(Path.of("/proc", String.valueOf(process.pid()), "cmdline"));
        } catch (IOException _) {
            return "";
        }
    }

    @Test
    void childReadsAndChangesTimers() throws Exception {
        createRunner(TimerProcedure.class.getName(), Duration.ofMinutes(1));
        Timer suspended = Timer.newBuilder().setIsSuspended(true).build();
        BufferedTransaction transaction = new BufferedTransaction(
                "g",
                () -> new ReadVersion(0, 0, 0),
                null,
                key -> key.toStringUtf8().equals("absent") ? null : suspended);

        ByteString result = runner.runProcedure("echo", transaction, ByteString.EMPTY, _ -> {}, _ -> {});

        assertThat(result.toStringUtf8()).isEqualTo("[false, true, true]");
        assertThat(transaction.getWrites().getTimerChangesList())
                .map(change ->
                        change.getKindCase() + " " + TimerChanges.getKey(change).toStringUtf8())
                .containsExactly("SCHEDULE new", "CANCEL cancelled", "RESUME resumed");
        assertThat(transaction.getTimer(Key.fromText("new")).getDueMillis()).isEqualTo(5);
    }

    private void createRunner(String className, Duration timeout) throws IOException {
        runner = new IsolatedRunner(
                new ChildProcess.Settings(List.of(ProceduresTest.writeJar(directory, className)), timeout, 64));
    }

    private String runProcedure(String argument) {
        return runner.runProcedure(
                        "echo",
                        new BufferedTransaction("g", 0, null),
                        ByteString.copyFromUtf8(argument),
                        _ -> {},
                        _ -> {})
                .toStringUtf8();
    }
}
