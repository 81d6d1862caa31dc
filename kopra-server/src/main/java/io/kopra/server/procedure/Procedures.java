package io.kopra.server.procedure;

import com.google.protobuf.ByteString;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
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

/** The procedures on the class path and in the configured jars, each with its limits and metrics. */
public final class Procedures implements Closeable {
    private final Map<String, SupervisedProcedure> proceduresByName = new TreeMap<>();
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
        List<Path> copies = JarCopies.copyJars(jars, stateDirectory.resolve("jars"));
        isolatedRunner = new IsolatedRunner(new ChildProcess.Settings(copies, timeout, limits.getChildHeapMib()));
        loadProcedures(copies)
                .forEach((name, procedure) -> proceduresByName.put(
                        name,
                        new SupervisedProcedure(
                                procedure,
                                limits,
                                isolatedRunner,
                                new ProcedureMetrics(name, registry),
                                stateDirectory)));
        if (!jars.isEmpty()) {
            isolatedRunner.startSupervision();
        }
    }

    public Map<String, Procedure> getProceduresByName() {
        return Map.copyOf(proceduresByName);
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
            String cause = e.getCause() == null ? "" : ": " + e.getCause();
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
