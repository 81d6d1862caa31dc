package io.kopra.server.procedure;

import static io.kopra.server.Fixtures.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.kopra.api.BufferedTransaction;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import io.kopra.core.transaction.ProcedureAbortedException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("multi-process")
public class ProceduresTest {
    @TempDir
    private Path directory;

    public static class Echo implements Procedure {
        @Override
        public String getName() {
            return "echo";
        }

        @Override
        public ByteString execute(Transaction transaction, ByteString argument) {
            return argument;
        }
    }

    public static final class SecondEcho extends Echo {}

    @Test
    void loadsTheProceduresThatAJarNames() throws IOException {
        assertThat(Procedures.loadProcedures(List.of(writeJar(directory, Echo.class.getName()))))
                .containsKey("echo");
    }

    @Test
    void refusesTwoProceduresWithOneName() throws IOException {
        List<Path> jars =
                List.of(writeJar(directory, Echo.class.getName()), writeJar(directory, SecondEcho.class.getName()));

        assertThatThrownBy(() -> Procedures.loadProcedures(jars))
                .hasMessageContainingAll("Two procedures are named 'echo'", SecondEcho.class.getName());
    }

    @Test
    void namesAMissingJarOrClass() throws IOException {
        List<Path> jars = List.of(writeJar(directory, "example.Absent"));

        assertThatThrownBy(() -> Procedures.loadProcedures(jars)).hasMessageContaining("example.Absent");
        assertThatThrownBy(() -> Procedures.loadProcedures(List.of(directory.resolve("absent.jar"))))
                .hasMessageContainingAll("Cannot read the procedure jar", "absent.jar");
    }

    @Test
    void refusesCallsWhileTooManyHaveNotReturned() throws InterruptedException {
        CountDownLatch started = new CountDownLatch(SupervisedProcedure.MAX_CONCURRENT_CALLS);
        CountDownLatch released = new CountDownLatch(1);
        Procedure blockingEcho = new Echo() {
            @Override
            public ByteString execute(Transaction transaction, ByteString argument) {
                started.countDown();
                Uninterruptibles.awaitUninterruptibly(released);
                return argument;
            }
        };
        Procedure procedure = new SupervisedProcedure(
                "echo",
                new SupervisedProcedure.BuiltIn(blockingEcho),
                MemoryLimits.computeForHeap(1 << 30),
                new IsolatedRunner(new ChildProcess.Settings(List.of(), Duration.ZERO, 0)),
                new ProcedureMetrics("echo", new SimpleMeterRegistry()),
                Path.of("unused"));
        Transaction transaction = new BufferedTransaction("g", 0, null);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < SupervisedProcedure.MAX_CONCURRENT_CALLS; index++) {
                executor.execute(() -> procedure.execute(transaction, ByteString.EMPTY));
            }
            started.await();
            assertThatThrownBy(() -> procedure.execute(transaction, ByteString.EMPTY))
                    .isInstanceOf(ProcedureAbortedException.class)
                    .hasMessageContaining("have not returned");
            released.countDown();
        }
        assertThat(procedure.execute(transaction, ByteString.EMPTY)).isEmpty();
    }

    @Test
    void reportsAChangedInstallationAndAChildProcessThatCannotStart() throws IOException {
        Path jar = writeJar(directory, Echo.class.getName());
        Installation installation = new Installation(List.of(jar));
        ChildProcess.Settings settings = new ChildProcess.Settings(List.of(jar), Duration.ofSeconds(1), 64);
        IsolatedRunner runner = new IsolatedRunner(settings);
        try {
            runner.checkSharedProcess(installation);
            assertThat(runner.findProblem()).isEmpty();
            Files.delete(jar);
            runner.checkSharedProcess(installation);
            assertThat(runner.findProblem().orElseThrow()).contains(jar + " was replaced or deleted");
        } finally {
            runner.stopProcesses();
        }

        IsolatedRunner laterRunner = new IsolatedRunner(settings);
        laterRunner.checkSharedProcess(installation);
        assertThat(laterRunner.findProblem().orElseThrow()).contains("cannot start a child process");
    }

    /** Starts as a node does, changes a jar of its own class path, and only then loads a version of the procedures. */
    static final class LateDeploymentMain {
        private LateDeploymentMain() {}

        public static void main(String[] arguments) throws Exception {
            Installation.preloadJdkFiles();
            Files.setLastModifiedTime(Path.of(arguments[0]), FileTime.fromMillis(1000));
            IsolatedRunner runner = new IsolatedRunner(new ChildProcess.Settings(List.of(), Duration.ofSeconds(1), 64));
            try {
                runner.startSupervision();
                waitUntil(
                        "the runner reports a problem",
                        () -> runner.findProblem().isPresent());
                System.out.println(runner.findProblem().orElseThrow());
            } finally {
                runner.stopProcesses();
            }
        }
    }

    @Test
    void reportsAnInstallationThatHasChangedBeforeTheDeployment() throws Exception {
        Path jar = writeJar(directory, Echo.class.getName());
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path") + File.pathSeparator + jar,
                        LateDeploymentMain.class.getName(),
                        jar.toString())
                .redirectErrorStream(true)
                .start();
        try (BufferedReader output = process.inputReader()) {
            assertThat(output.readAllAsString()).contains(jar + " was replaced or deleted");
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void copiesTheJarsOnAClassPathAndDeletesEarlierCopies() throws IOException {
        Path library = writeJar(directory, Echo.class.getName());
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, "absent.jar main.jar " + library.getFileName());
        Path jar = directory.resolve("main.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        Path copyDirectory = directory.resolve("copies");

        List<Path> copies = JarCopies.copyJars(List.of(jar), copyDirectory);
        assertThat(Procedures.loadProcedures(copies)).containsKey("echo");

        Files.write(copies.getLast(), new byte[1]);
        assertThat(JarCopies.copyJars(List.of(library), copyDirectory)).containsExactly(copies.getLast());
        assertThat(copies.getLast()).hasSameBinaryContentAs(library);
        assertThat(copies.getFirst()).doesNotExist();
    }

    @Test
    void keepsTheMeaningOfEachKindOfClassPathEntry() throws IOException {
        Path library = writeJar(directory, Echo.class.getName());
        Files.writeString(Files.createDirectory(directory.resolve("conf")).resolve("setting"), "value");
        Files.writeString(directory.resolve("bom.pom"), "no archive");
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, "conf/ bom.pom ${version}.jar " + library);
        Path jar = directory.resolve("main.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        List<URL> urls = new ArrayList<>();
        for (Path copy : JarCopies.copyJars(List.of(jar), directory.resolve("copies %"))) {
            urls.add(copy.toUri().toURL());
        }

        try (var loader = new InstrumentingClassLoader(urls, ClassLoader.getPlatformClassLoader())) {
            assertThat(loader.getResourceAsStream("setting")).hasContent("value");
            assertThat(Collections.list(loader.getResources("META-INF/services/" + Procedure.class.getName())))
                    .singleElement()
                    .asString()
                    .contains("/copies");
        }
    }

    public static Path writeJar(Path directory, String className) throws IOException {
        Path jar = directory.resolve(className + ".jar");
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar))) {
            output.putNextEntry(new JarEntry("META-INF/services/" + Procedure.class.getName()));
            output.write(className.getBytes(UTF_8));
        }
        return jar;
    }
}
