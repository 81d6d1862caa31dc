package io.kopra.server.procedure;

import io.kopra.api.Procedure;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Loads the jars of one version into the node, and again after their {@link ProcedureInstances} have been discarded and
 * garbage collected. While it has none, the version's calls run in a child process. Thread-safe.
 */
final class ProcedureLoader {
    private static final Logger LOGGER = Logger.getLogger(ProcedureLoader.class.getPackageName());
    private static final Duration MIN_RELOAD_DELAY = Duration.ofSeconds(1);

    /** The delay doubles up to this, for a version whose calls are stopped regularly. It is reset after twice as long without a stop. */
    private static final Duration MAX_RELOAD_DELAY = Duration.ofMinutes(5);

    /** Bounds the pauses for a class loader that stays reachable. The JVM's own collections may still free it later. */
    private static final int MAX_FORCED_COLLECTIONS = 4;

    private final List<Path> jars;
    private final DiscardedLoaders discardedLoaders;
    private final ScheduledExecutorService reloader = Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform()
            .name("kopra-jar-reloader")
            .daemon()
            .inheritInheritableThreadLocals(false)
            .factory());

    private volatile @Nullable ProcedureInstances instances;
    private volatile @Nullable String problem;
    private volatile WeakReference<ClassLoader> lastClassLoader = new WeakReference<>(null);

    /** Since {@link #lastClassLoader} was created. Only {@link #reloader} uses it. */
    private int forcedCollectionCount;

    // Guarded by this.
    private @Nullable ClassLoader classLoader;
    private long reloadDelayNanos;
    private long loadNanos = System.nanoTime();
    private Set<String> procedureNames = Set.of();

    ProcedureLoader(List<Path> jars, DiscardedLoaders discardedLoaders) {
        this.jars = jars;
        this.discardedLoaders = discardedLoaders;
    }

    /** Returns null if calls must run in a child process. */
    @Nullable
    ProcedureInstances findInstances() {
        return instances;
    }

    Optional<String> findProblem() {
        return Optional.ofNullable(problem);
    }

    /** Returns the procedures by name, with the built-in ones. */
    Map<String, Procedure> loadProcedures() throws IOException {
        ClassLoader loader = Procedures.createClassLoader(jars);
        lastClassLoader = new WeakReference<>(loader);
        if (!jars.isEmpty()) {
            discardedLoaders.recordCreation(loader);
        }
        try {
            Map<String, Procedure> procedures = Procedures.loadProcedures(loader);
            publishProcedures(loader, procedures);
            return procedures;
        } catch (Throwable failure) {
            discardedLoaders.addLoader(loader);
            throw failure;
        }
    }

    private synchronized void publishProcedures(ClassLoader loader, Map<String, Procedure> procedures)
            throws IOException {
        if (reloader.isShutdown()) {
            throw new IOException("The version has been unloaded");
        }
        if (!procedures.keySet().containsAll(procedureNames)) {
            throw new IOException(
                    "The procedure names have changed from %s to %s".formatted(procedureNames, procedures.keySet()));
        }
        procedureNames = Set.copyOf(procedures.keySet());
        classLoader = loader;
        loadNanos = System.nanoTime();
        problem = null;
        instances = new ProcedureInstances(procedures, this::handleDiscard);
    }

    /** Leaves the procedures with {@code names} to a child process until {@link DiscardedLoaders} admits another loader. */
    synchronized void deferLoad(Set<String> names) {
        procedureNames = names;
        scheduleReload();
    }

    private synchronized void handleDiscard(String reason) {
        releaseClassLoader();
        if (System.nanoTime() - loadNanos > 2 * MAX_RELOAD_DELAY.toNanos()) {
            reloadDelayNanos = 0;
        }
        scheduleReload();
        LOGGER.warning("Procedures run in a child process until their jars are loaded again: delaySeconds=%d, reason=%s"
                .formatted(TimeUnit.NANOSECONDS.toSeconds(reloadDelayNanos), reason));
    }

    private synchronized void releaseClassLoader() {
        if (classLoader != null) {
            discardedLoaders.addLoader(classLoader);
        }
        classLoader = null;
        instances = null;
    }

    private synchronized void scheduleReload() {
        reloadDelayNanos = Math.clamp(2 * reloadDelayNanos, MIN_RELOAD_DELAY.toNanos(), MAX_RELOAD_DELAY.toNanos());
        if (!reloader.isShutdown()) {
            var _ = reloader.schedule(this::reloadProcedures, reloadDelayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void reloadProcedures() {
        try {
            if (tryCollectLastLoader() && discardedLoaders.admitLoader()) {
                forcedCollectionCount = 0;
                var _ = loadProcedures();
                return;
            }
            problem =
                    "runs procedures in a child process, because earlier copies of their classes are still in the heap."
                            + " A procedure may have left a thread running, or registered an object with the JDK."
                            + " Restart the node";
        } catch (Throwable failure) {
            // The static initializers of a jar may throw any Error.
            problem = "runs procedures in a child process, because their jars did not load again: " + failure;
        }
        scheduleReload();
    }

    /**
     * Returns whether no object of the last copy of the jars is left. One that is registered with the JDK, such as a security
     * provider or an MBean, would serve the calls of a new copy, or fail its initializers.
     */
    private boolean tryCollectLastLoader() {
        if (!lastClassLoader.refersTo(null) && forcedCollectionCount < MAX_FORCED_COLLECTIONS) {
            forcedCollectionCount++;
            System.gc();
        }
        return lastClassLoader.refersTo(null);
    }

    /** Running calls finish with the instances that they have. */
    synchronized void unloadProcedures() {
        reloader.shutdownNow();
        releaseClassLoader();
    }
}
