package io.kopra.server.procedure;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import io.kopra.server.reactor.ClassLoadingActivity;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.jar.JarFile;
import java.util.logging.Logger;
import java.util.stream.Collectors;

/** The procedures on the class path and in the jars of one version, each with its limits and metrics. */
public final class Procedures implements Closeable {
    private static final Logger LOGGER = Logger.getLogger(Procedures.class.getPackageName());
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(30);

    private final Map<String, SupervisedProcedure> proceduresByName;
    private final Path stateDirectory;
    private final MeterRegistry registry;
    private final MemoryLimits limits;
    private final IsolatedRunner isolatedRunner;
    private final ProcedureLoader loader;

    /** All versions of a node share it. */
    private final DiscardedLoaders discardedLoaders;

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
                limits,
                new DiscardedLoaders());
        registerGauges();
    }

    private Procedures(
            IsolatedRunner isolatedRunner,
            Path stateDirectory,
            MeterRegistry registry,
            MemoryLimits limits,
            DiscardedLoaders discardedLoaders)
            throws IOException {
        this.discardedLoaders = discardedLoaders;
        this.isolatedRunner = isolatedRunner;
        this.stateDirectory = stateDirectory;
        this.registry = registry;
        this.limits = limits;
        List<Path> jars = isolatedRunner.getSettings().jars();
        loader = new ProcedureLoader(jars, discardedLoaders);
        proceduresByName = Map.copyOf(Maps.transformEntries(
                discardedLoaders.admitLoader() ? loadSources(loader) : deferSources(loader, isolatedRunner),
                (name, source) -> new SupervisedProcedure(
                        name, source, limits, isolatedRunner, new ProcedureMetrics(name, registry), stateDirectory)));
        if (!jars.isEmpty()) {
            isolatedRunner.startSupervision();
        }
    }

    private static Map<String, SupervisedProcedure.Source> loadSources(ProcedureLoader loader) throws IOException {
        return Maps.transformValues(
                loader.loadProcedures(),
                procedure -> isFromJar(procedure)
                        ? new SupervisedProcedure.Jars(loader)
                        : new SupervisedProcedure.BuiltIn(procedure));
    }

    /** Loads no class of the jars into the node, whose heap already has too many discarded ones. */
    private static Map<String, SupervisedProcedure.Source> deferSources(ProcedureLoader loader, IsolatedRunner runner)
            throws IOException {
        Set<String> names;
        try {
            names = runner.awaitSharedProcess(LOAD_TIMEOUT);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("Interrupted while a child process loaded the procedures", e);
        }
        Map<String, SupervisedProcedure.Source> sources =
                new HashMap<>(Maps.transformValues(loadProcedures(List.of()), SupervisedProcedure.BuiltIn::new));
        names.forEach(name -> sources.put(name, new SupervisedProcedure.Jars(loader)));
        loader.deferLoad(names);
        return sources;
    }

    static boolean isFromJar(Procedure procedure) {
        return procedure.getClass().getClassLoader() instanceof InstrumentingClassLoader;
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
            Procedures version = new Procedures(runner, versionDirectory, registry, limits, discardedLoaders);
            if (version.proceduresByName.values().stream().allMatch(SupervisedProcedure::isBuiltIn)) {
                version.close();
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
            var _ = runner.awaitSharedProcess(LOAD_TIMEOUT);
        } catch (IOException e) {
            throw new IOException("With a heap of %d MiB: %s".formatted(settings.heapMib(), e.getMessage()), e);
        } finally {
            runner.stopProcesses();
        }
    }

    /**
     * A thread inherits its context class loader, so a thread of the node that a call has started lazily has it too. The node
     * uses the common pool only through futures, which catch their exceptions.
     */
    public static boolean isProcedureThread(Thread thread) {
        return (thread instanceof ForkJoinWorkerThread worker
                        && worker.getPool().equals(ForkJoinPool.commonPool()))
                || (thread.getContextClassLoader() instanceof InstrumentingClassLoader
                        && !thread.getName().startsWith("kopra-"));
    }

    public Map<String, Procedure> getProceduresByName() {
        return Map.copyOf(proceduresByName);
    }

    public List<String> listNames() {
        return proceduresByName.keySet().stream().sorted().toList();
    }

    /** Returns the sorted names, except those of the built-in procedures that a jar of {@code previous} replaces. */
    public List<String> listNamesAfter(Procedures previous) {
        return listNames().stream()
                .filter(name -> hasJarProcedure(name) || !previous.hasJarProcedure(name))
                .toList();
    }

    private boolean hasJarProcedure(String name) {
        SupervisedProcedure procedure = proceduresByName.get(name);
        return procedure != null && !procedure.isBuiltIn();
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
        return isolatedRunner.findProblem().or(loader::findProblem);
    }

    @Override
    public void close() throws IOException {
        loader.unloadProcedures();
        for (SupervisedProcedure procedure : proceduresByName.values()) {
            procedure.close();
        }
        isolatedRunner.stopProcesses();
    }

    /** Returns the procedures by name. Their class loader stays open for the life of the process. */
    static Map<String, Procedure> loadProcedures(List<Path> jars) throws IOException {
        return loadProcedures(createClassLoader(jars));
    }

    static ClassLoader createClassLoader(List<Path> jars) throws IOException {
        List<URL> urls = new ArrayList<>();
        for (Path jar : jars) {
            // A class loader skips a file that it cannot read.
            try (JarFile _ = Files.isDirectory(jar) ? null : new JarFile(jar.toFile())) {
                urls.add(jar.toUri().toURL());
            } catch (IOException e) {
                throw new IOException("Cannot read the procedure jar " + jar + ": " + e, e);
            }
        }
        return new InstrumentingClassLoader(urls, Procedures.class.getClassLoader());
    }

    /** A procedure of a jar replaces a built-in one with its name, which a later release may have added. */
    static Map<String, Procedure> loadProcedures(ClassLoader loader) throws IOException {
        Set<String> builtInClassNames = ServiceLoader.load(Procedure.class, Procedures.class.getClassLoader()).stream()
                .map(provider -> provider.type().getName())
                .collect(Collectors.toSet());
        Map<String, Procedure> procedures = new TreeMap<>();
        Map<String, Procedure> builtInProcedures = new TreeMap<>();
        ClassLoader previousLoader = replaceContextLoader(loader);
        try {
            for (Procedure procedure : ServiceLoader.load(Procedure.class, loader)) {
                boolean isBuiltIn =
                        builtInClassNames.contains(procedure.getClass().getName());
                Procedure previous = (isBuiltIn ? builtInProcedures : procedures).put(procedure.getName(), procedure);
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
        builtInProcedures.forEach((name, builtIn) -> {
            Procedure replacement = procedures.putIfAbsent(name, builtIn);
            if (replacement != null) {
                LOGGER.warning("A procedure of a jar replaces a built-in one: procedure=%s, class=%s"
                        .formatted(name, replacement.getClass().getName()));
            }
        });
        return procedures;
    }

    /** Runs {@code procedure} with its own context class loader, through which libraries find their services and resources. */
    static ByteString executeProcedure(Procedure procedure, Transaction transaction, ByteString argument) {
        ClassLoader previousLoader = replaceContextLoader(procedure.getClass().getClassLoader());
        CriticalSections.resetLockCount();
        ProcedureThreadLocal.startCall();
        ClassLoadingActivity.getCurrentActivity().resetDepth();
        try {
            return OwnedTransaction.executeCall(procedure, transaction, argument);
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
