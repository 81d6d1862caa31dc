package io.kopra.server.procedure;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.jar.JarFile;

/** The procedures on the class path and in the jars of one version, each with its limits and metrics. */
public final class Procedures implements Closeable {
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(30);

    private final Map<String, SupervisedProcedure> proceduresByName;
    private final Path stateDirectory;
    private final MeterRegistry registry;
    private final MemoryLimits limits;
    private final IsolatedRunner isolatedRunner;

    /** {@code stateDirectory} keeps the quarantines across restarts, and the copies of {@code jars}. */
    public Procedures(List<Path> jars, Duration timeout, Path stateDirectory, MeterRegistry registry)
            throws IOException {
        this(
                jars,
                timeout,
                stateDirectory,
                registry,
                MemoryLimits.computeForHeap(Runtime.getRuntime().maxMemory()));
    }

    Procedures(List<Path> jars, Duration timeout, Path stateDirectory, MeterRegistry registry, MemoryLimits limits)
            throws IOException {
        this(
                new IsolatedRunner(new ChildProcess.Settings(
                        JarCopies.copyJars(jars, stateDirectory.resolve("jars")), timeout, limits.getChildHeapMib())),
                stateDirectory,
                registry,
                limits);
        registerGauges();
    }

    private Procedures(IsolatedRunner isolatedRunner, Path stateDirectory, MeterRegistry registry, MemoryLimits limits)
            throws IOException {
        this.isolatedRunner = isolatedRunner;
        this.stateDirectory = stateDirectory;
        this.registry = registry;
        this.limits = limits;
        List<Path> jars = isolatedRunner.getSettings().jars();
        proceduresByName = Map.copyOf(Maps.transformEntries(
                loadProcedures(jars),
                (name, procedure) -> new SupervisedProcedure(
                        procedure, limits, isolatedRunner, new ProcedureMetrics(name, registry), stateDirectory)));
        if (!jars.isEmpty()) {
            isolatedRunner.startSupervision();
        }
    }

    /**
     * Loads {@code jars} with the limits of this instance. Unless {@code isVerified}, a child process loads them first, so
     * that an initializer that exits, never returns or fills the heap does not affect the node.
     */
    Procedures loadVersion(List<Path> jars, Path versionDirectory, boolean isVerified)
            throws IOException, InterruptedException {
        ChildProcess.Settings settings = isolatedRunner.getSettings();
        if (!isVerified) {
            verifyJars(new ChildProcess.Settings(jars, settings.procedureTimeout(), limits.getLoadHeapMib()));
        }
        IsolatedRunner runner =
                new IsolatedRunner(new ChildProcess.Settings(jars, settings.procedureTimeout(), settings.heapMib()));
        try {
            Procedures version = new Procedures(runner, versionDirectory, registry, limits);
            if (version.proceduresByName.values().stream().allMatch(SupervisedProcedure::isBuiltIn)) {
                throw new IOException("No jar lists a procedure in META-INF/services/" + Procedure.class.getName());
            }
            return version;
        } catch (Throwable failure) {
            runner.stopProcesses();
            throw failure;
        }
    }

    private static void verifyJars(ChildProcess.Settings settings) throws IOException, InterruptedException {
        IsolatedRunner runner = new IsolatedRunner(settings);
        try {
            runner.awaitSharedProcess(LOAD_TIMEOUT);
        } catch (IOException e) {
            throw new IOException("With a heap of %d MiB: %s".formatted(settings.heapMib(), e.getMessage()), e);
        } finally {
            runner.stopProcesses();
        }
    }

    /** A thread inherits its context class loader, so a thread of the node that a call has started lazily has it too. */
    public static boolean isProcedureThread(Thread thread) {
        return thread.getContextClassLoader() instanceof InstrumentingClassLoader
                && !thread.getName().startsWith("kopra-");
    }

    public Map<String, Procedure> getProceduresByName() {
        return Map.copyOf(proceduresByName);
    }

    public List<String> listNames() {
        return proceduresByName.keySet().stream().sorted().toList();
    }

    Path getStateDirectory() {
        return stateDirectory;
    }

    boolean hasRunningCalls() {
        return proceduresByName.values().stream().anyMatch(procedure -> procedure.countRunningCalls() > 0);
    }

    void registerGauges() {
        proceduresByName.values().forEach(SupervisedProcedure::registerGauges);
    }

    void removeGauges() {
        proceduresByName.values().forEach(SupervisedProcedure::removeGauges);
    }

    /** Evicts the jars from the JDK's cache of {@code jar:} URLs, which would keep them open after their deletion. */
    void closeJarFiles() throws IOException {
        for (Path jar : isolatedRunner.getSettings().jars()) {
            URL url = URI.create("jar:" + jar.toUri().toURL() + "!/").toURL();
            ((JarURLConnection) url.openConnection()).getJarFile().close();
        }
    }

    /** Returns why calls may fail in child processes. Any thread may call this. */
    public Optional<String> findProblem() {
        return isolatedRunner.findProblem();
    }

    @Override
    public void close() throws IOException {
        for (SupervisedProcedure procedure : proceduresByName.values()) {
            procedure.close();
        }
        isolatedRunner.stopProcesses();
    }

    /** Returns the procedures by name. Their class loader stays open for the life of the process. */
    static Map<String, Procedure> loadProcedures(List<Path> jars) throws IOException {
        List<URL> urls = new ArrayList<>();
        for (Path jar : jars) {
            // A class loader skips a file that it cannot read.
            try (JarFile _ = Files.isDirectory(jar) ? null : new JarFile(jar.toFile())) {
                urls.add(jar.toUri().toURL());
            } catch (IOException e) {
                throw new IOException("Cannot read the procedure jar " + jar + ": " + e, e);
            }
        }
        ClassLoader loader = new InstrumentingClassLoader(urls, Procedures.class.getClassLoader());
        Map<String, Procedure> procedures = new TreeMap<>();
        ClassLoader previousLoader = replaceContextLoader(loader);
        try {
            for (Procedure procedure : ServiceLoader.load(Procedure.class, loader)) {
                Procedure previous = procedures.put(procedure.getName(), procedure);
                if (previous != null) {
                    throw new IOException("Two procedures are named '%s': %s and %s"
                            .formatted(
                                    procedure.getName(),
                                    previous.getClass().getName(),
                                    procedure.getClass().getName()));
                }
            }
        } catch (ServiceConfigurationError | LinkageError | RuntimeException e) {
            String cause = e.getCause() == null ? "" : ": " + Throwables.getRootCause(e);
            throw new IOException("Cannot load a procedure: " + e + cause, e);
        } finally {
            replaceContextLoader(previousLoader);
        }
        return procedures;
    }

    /** Runs {@code procedure} with its own context class loader, through which libraries find their services and resources. */
    static ByteString executeProcedure(Procedure procedure, Transaction transaction, ByteString argument) {
        ClassLoader previousLoader = replaceContextLoader(procedure.getClass().getClassLoader());
        try {
            return procedure.execute(transaction, argument);
        } finally {
            replaceContextLoader(previousLoader);
        }
    }

    private static ClassLoader replaceContextLoader(ClassLoader loader) {
        ClassLoader previousLoader = Thread.currentThread().getContextClassLoader();
        Thread.currentThread().setContextClassLoader(loader);
        return previousLoader;
    }
}
