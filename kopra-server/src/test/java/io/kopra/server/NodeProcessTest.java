package io.kopra.server;

import static io.kopra.server.Fixtures.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.gson.JsonParser;
import io.kopra.junit.TestPorts;
import io.kopra.server.config.NodeConfig;
import io.kopra.server.launch.SiblingProcesses;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("multi-process")
class NodeProcessTest {
    private static final int MAX_DESCRIPTOR_COUNT = 640;

    private String address;
    private Path logFile;
    private Process process;

    /** Runs a node beside a thread that throws when standard input has a line. */
    static final class Main {
        private Main() {}

        public static void main(String[] arguments) throws Exception {
            Thread.ofPlatform().name("failing-thread").start(() -> {
                throw new AssertionError("first line\nsecond line " + new Scanner(System.in, UTF_8).nextLine());
            });
            NodeProcess.run(NodeConfig.loadFile(Path.of(arguments[0])), new SiblingProcesses(NodeProcess::haltProcess));
        }
    }

    @BeforeEach
    void startProcess(@TempDir Path directory) throws Exception {
        Path configFile = directory.resolve("node.yaml");
        address = TestPorts.reserveAddress();
        NodeConfig.newBuilder("a1", address, directory.resolve("data"))
                .setStorageMemoryBytes(16 << 20)
                .setUsesDirectIo(false)
                .build()
                .writeFile(configFile);
        logFile = directory.resolve("node.log");
        launchProcess(Main.class, configFile.toString());
        waitUntil("the node has started", () -> Files.readString(logFile).contains("The node has started"));
    }

    private void launchProcess(Class<?> mainClass, String argument) throws IOException {
        process = new ProcessBuilder(
                        "prlimit",
                        "--nofile=" + MAX_DESCRIPTOR_COUNT,
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName(),
                        argument)
                .redirectError(logFile.toFile())
                .start();
    }

    @AfterEach
    void killProcess() throws InterruptedException {
        process.destroyForcibly().waitFor();
    }

    @Test
    void stopsCleanlyOnSigterm() throws Exception {
        process.toHandle().destroy();

        assertThat(process.waitFor(Fixtures.TIMEOUT)).isTrue();
        assertThat(process.exitValue()).isZero();
        assertThat(readMessages().getLast()).isEqualTo("The node has stopped");
    }

    /** The node reads its FORMAT file during its start, and a FIFO blocks that. */
    @Test
    void exitsWithStatus0OnSigtermDuringItsStart(@TempDir Path directory) throws Exception {
        killProcess();
        Path fifo = Files.createDirectory(directory.resolve("data")).resolve("FORMAT");
        assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor())
                .isZero();
        Path configFile = directory.resolve("node.yaml");
        NodeConfig.newBuilder("a1", address, directory.resolve("data")).build().writeFile(configFile);
        launchProcess(Main.class, configFile.toString());

        FutureTask<OutputStream> opening = new FutureTask<>(() -> Files.newOutputStream(fifo));
        Thread.ofPlatform().daemon().start(opening);
        try (var _ = opening.get(Fixtures.TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
            process.toHandle().destroy();
            assertThat(process.waitFor(Fixtures.TIMEOUT)).isTrue();
        }
        assertThat(process.exitValue()).isZero();
    }

    /** Starts a member that exits with the status in its argument, while the common pool has no free thread. */
    static final class FirstMemberMain {
        private FirstMemberMain() {}

        public static void main(String[] arguments) throws Exception {
            if (arguments.length == 2) {
                System.exit(Integer.parseInt(arguments[0]));
            }
            Semaphore blocker = new Semaphore(0);
            for (int index = 0; index < ForkJoinPool.getCommonPoolParallelism(); index++) {
                ForkJoinPool.commonPool().execute(blocker::acquireUninterruptibly);
            }
            SiblingProcesses siblings = new SiblingProcesses(NodeProcess::haltProcess);
            Runtime.getRuntime().addShutdownHook(new Thread(siblings::awaitExit));
            siblings.startProcess("a1+1", List.of(FirstMemberMain.class.getName(), arguments[0], "sibling"));
            blocker.acquire();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "143"})
    void exitsWithStatus0AfterAMemberHasStopped(String memberStatus) throws Exception {
        killProcess();
        launchProcess(FirstMemberMain.class, memberStatus);

        assertThat(process.waitFor(Fixtures.TIMEOUT)).isTrue();
        assertThat(process.exitValue()).isZero();
    }

    @Test
    void loadsTheJdksNativeLibrariesAtItsStart() throws Exception {
        assertThat(Files.readString(Path.of("/proc/" + process.pid() + "/maps")))
                .contains("libextnet.so", "libmanagement_ext.so");
    }

    @Test
    void haltsWhenAThreadThrows() throws Exception {
        process.getOutputStream().write('\n');
        process.getOutputStream().flush();

        assertThat(process.waitFor(Fixtures.TIMEOUT)).isTrue();
        assertThat(process.exitValue()).isEqualTo(NodeProcess.FATAL_ERROR_STATUS);
        assertThat(readMessages())
                .anyMatch(message -> message.contains("failing-thread") && message.contains("first line\nsecond line"));
    }

    @Test
    void keepsFileDescriptorsFreeWhenConnectionsExceedTheirLimit() throws Exception {
        HostAndPort endpoint = HostAndPort.fromString(address);
        try (Closer sockets = Closer.create()) {
            int peakCount = 0;
            for (int index = 0; index < MAX_DESCRIPTOR_COUNT + 100; index++) {
                // The first socket stays in its handshake, and the second is answered or refused.
                sockets.register(new Socket(endpoint.getHost(), endpoint.getPort()));
                Socket socket = sockets.register(new Socket(endpoint.getHost(), endpoint.getPort()));
                socket.setSoTimeout((int) Fixtures.TIMEOUT.toMillis());
                socket.getOutputStream().write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
                int _ = socket.getInputStream().read();
                peakCount = Math.max(
                        peakCount,
                        Path.of("/proc/" + process.pid() + "/fd").toFile().list().length);
            }

            assertThat(peakCount).isBetween(MAX_DESCRIPTOR_COUNT / 4, MAX_DESCRIPTOR_COUNT * 7 / 8);
            assertThat(process.isAlive()).isTrue();
        }
    }

    /** Fails unless every line of the log is one JSON record. */
    private List<String> readMessages() throws Exception {
        return Files.readAllLines(logFile).stream()
                .map(line -> JsonParser.parseString(line)
                        .getAsJsonObject()
                        .get("message")
                        .getAsString())
                .toList();
    }
}
