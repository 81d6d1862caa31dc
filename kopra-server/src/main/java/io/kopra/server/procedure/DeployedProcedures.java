package io.kopra.server.procedure;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.kopra.api.KopraException;
import io.kopra.api.Procedure;
import io.kopra.api.ProcedureVersions;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ProcedureState;
import io.kopra.api.proto.ProcedureVersion;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.core.transaction.ProcedureSource;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** Fetches, loads and unloads the deployed versions of the procedures on one node. Thread-safe. */
public final class DeployedProcedures implements ProcedureSource, Closeable {
    private static final Logger LOGGER = Logger.getLogger(DeployedProcedures.class.getPackageName());
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
    private static final int JAR_REPAIR_INTERVAL_SECONDS = 5;

    /** How long a version stays loaded after it was last active, for the calls that have selected it. */
    private static final Duration REPLACED_RETENTION = Duration.ofSeconds(5);

    /** How long a version stays loaded for the command that is about to activate it. */
    private static final Duration PREPARED_RETENTION = Duration.ofSeconds(30);

    /** Each has a child process. The active version loads whatever the count. */
    private static final int MAX_LOADED_VERSIONS = 8;

    /** The jars are intact, and their procedures do not load. */
    public static final class InvalidJarException extends IOException {
        private static final long serialVersionUID = 1L;

        InvalidJarException(IOException cause) {
            super(cause.getMessage(), cause);
        }
    }

    private static final class Version {
        final CompletableFuture<Procedures> procedures = new CompletableFuture<>();
        long expiryNanos;

        void setRetention(Duration retention) {
            expiryNanos = System.nanoTime() + retention.toNanos();
        }

        @Nullable
        Procedures findProcedures() {
            return procedures.state() == Future.State.SUCCESS ? procedures.resultNow() : null;
        }
    }

    private final Procedures configuredProcedures;
    private final Supplier<ClientConfig> clientConfig;
    private final Path directory;
    private final ExecutorService loaders = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("kopra-jar-loader").daemon().factory());
    private final ScheduledExecutorService cleaner = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("kopra-jar-cleaner").daemon().factory());

    private final ScheduledExecutorService redeployer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("kopra-redeployer").daemon().factory());

    /** The jars that stay on disk although they are not loaded. */
    private volatile Supplier<List<String>> retainedHashes = List::of;

    /** Held while versions are unloaded, so that a new load of one waits for the deletion of its directory. */
    private final Object directoryLock = new Object();

    // The monitor of this object guards the next three fields. The event loop takes it, so no I/O runs under it.
    private final Map<List<String>, Version> versionsByHashes = new HashMap<>();
    private ProcedureVersion activeVersion = ProcedureVersion.getDefaultInstance();
    private @Nullable String activeFailure;

    /** The procedures that the gauges describe. Guarded by {@link #directoryLock}. */
    private Procedures meteredProcedures;

    /** {@code clientConfig} gives the connection over which jars are read. */
    public DeployedProcedures(Procedures configuredProcedures, Supplier<ClientConfig> clientConfig) {
        this.configuredProcedures = configuredProcedures;
        this.clientConfig = clientConfig;
        meteredProcedures = configuredProcedures;
        directory = configuredProcedures.getStateDirectory().resolve("deployed");
    }

    /** Starts to unload inactive versions, and to repeat failed loads. It must follow the first {@link #selectVersion}. */
    public void startCleanup() {
        var _ = cleaner.scheduleWithFixedDelay(this::unloadExpiredVersions, 1, 1, TimeUnit.SECONDS);
    }

    /** Starts to repeat a deployment that the shard map loses. It must precede {@link #startCleanup}. */
    public void startRedeployment(LastDeployment lastDeployment, Consumer<ProcedureState> stateSubmitter) {
        retainedHashes = lastDeployment::getJarHashes;
        var _ = redeployer.scheduleWithFixedDelay(
                () -> lastDeployment.runStep(this::restoreJars, stateSubmitter), 1, 1, TimeUnit.SECONDS);
    }

    /** Starts to store the active jars again after a loss of commits. */
    public void startJarRepair(Supplier<ShardMap> shardMapReader) {
        JarRepair repair = new JarRepair(shardMapReader, this::restoreJarIfLost);
        var _ = redeployer.scheduleWithFixedDelay(repair::runStep, 1, JAR_REPAIR_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    private void restoreJarIfLost(List<String> jarHashes, String jarHash) throws IOException {
        Path jar = getVersionDirectory(jarHashes).resolve(jarHash + ".jar");
        if (JarStore.hasHash(jar, jarHash)) {
            try (KopraClient client = new KopraClient(clientConfig.get())) {
                JarStore store = new JarStore(client, READ_TIMEOUT);
                if (!store.hasAllChunks(jarHash, Files.size(jar))) {
                    var _ = store.uploadJar(Files.readAllBytes(jar));
                    LOGGER.warning("Stored a jar again that the cluster had lost: jarHash=" + jarHash);
                }
            }
        }
    }

    /** The cluster may have lost the jars too. A jar that this node lacks is read from there. */
    private CompletableFuture<?> restoreJars(List<String> jarHashes) {
        try (KopraClient client = new KopraClient(clientConfig.get())) {
            for (String jarHash : jarHashes) {
                Path jar = getVersionDirectory(jarHashes).resolve(jarHash + ".jar");
                if (JarStore.hasHash(jar, jarHash)) {
                    var _ = new JarStore(client, READ_TIMEOUT).uploadJar(Files.readAllBytes(jar));
                }
            }
            return prepareVersion(jarHashes);
        } catch (IOException | RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public synchronized @Nullable Map<String, Procedure> selectVersion(ProcedureVersion selected) {
        if (!selected.equals(activeVersion)) {
            Version replaced = versionsByHashes.get(activeVersion.getJarHashesList());
            if (replaced != null) {
                replaced.setRetention(REPLACED_RETENTION);
            }
            activeVersion = selected;
            activeFailure = null;
            LOGGER.info("The active procedures have changed: version=%d, jarHashes=%s"
                    .formatted(selected.getNumber(), selected.getJarHashesList()));
        }
        if (selected.getJarHashesCount() > 0) {
            var _ = startLoad(selected.getJarHashesList(), /* isVerified= */ true);
        }
        return findActiveProcedures().map(Procedures::getProceduresByName).orElse(null);
    }

    /**
     * Loads a version without activating it, first in a child process, and gives its sorted procedure names. The future
     * fails with {@link InvalidJarException} if the jars are at fault.
     */
    public synchronized CompletableFuture<List<String>> prepareVersion(List<String> jarHashes) {
        ProcedureVersions.validateJarHashes(jarHashes);
        if (jarHashes.isEmpty()) {
            return CompletableFuture.completedFuture(listPreparedNames(configuredProcedures));
        }
        if (versionsByHashes.size() >= MAX_LOADED_VERSIONS && !versionsByHashes.containsKey(jarHashes)) {
            throw new KopraException(
                    ErrorCode.UNAVAILABLE,
                    MAX_LOADED_VERSIONS + " versions are still loaded; repeat the command later");
        }
        Version earlierLoad = versionsByHashes.get(jarHashes);
        CompletableFuture<List<String>> names = startPreparation(jarHashes, null);
        // An earlier load may have read a damaged jar, which the caller has just stored again.
        return earlierLoad == null ? names : names.exceptionallyCompose(_ -> startPreparation(jarHashes, earlierLoad));
    }

    private synchronized CompletableFuture<List<String>> startPreparation(
            List<String> jarHashes, @Nullable Version failedLoad) {
        versionsByHashes.remove(jarHashes, failedLoad);
        Version version = startLoad(jarHashes, /* isVerified= */ false);
        version.setRetention(PREPARED_RETENTION);
        return version.procedures.thenApply(this::listPreparedNames);
    }

    /** Omits a built-in procedure that would receive the calls of an active jar's, so that the command sees a removal. */
    private List<String> listPreparedNames(Procedures prepared) {
        return prepared.listNamesAfter(findActiveProcedures().orElse(prepared));
    }

    /** Returns why calls may fail on this node. */
    public synchronized Optional<String> findProblem() {
        Optional<Procedures> active = findActiveProcedures();
        return active.isPresent()
                ? active.get().findProblem()
                : Optional.of("has not loaded version %d of the procedures%s"
                        .formatted(activeVersion.getNumber(), activeFailure == null ? " yet" : ": " + activeFailure));
    }

    private synchronized Optional<Procedures> findActiveProcedures() {
        return activeVersion.getJarHashesCount() == 0
                ? Optional.of(configuredProcedures)
                : Optional.ofNullable(versionsByHashes.get(activeVersion.getJarHashesList()))
                        .map(Version::findProcedures);
    }

    private Version startLoad(List<String> jarHashes, boolean isVerified) {
        return versionsByHashes.computeIfAbsent(jarHashes, _ -> {
            Version version = new Version();
            loaders.execute(() -> {
                try {
                    finishLoad(version, loadVersion(jarHashes, isVerified));
                } catch (Throwable failure) {
                    // The static initializers of a jar may throw any Error, which must not halt the node.
                    recordFailure(jarHashes, failure);
                    version.procedures.completeExceptionally(failure);
                }
            });
            return version;
        });
    }

    private void finishLoad(Version version, Procedures procedures) throws IOException {
        synchronized (this) {
            version.setRetention(PREPARED_RETENTION);
        }
        if (!version.procedures.complete(procedures)) {
            procedures.close();
        }
    }

    private synchronized void recordFailure(List<String> jarHashes, Throwable failure) {
        String description = failure.toString();
        if (jarHashes.equals(activeVersion.getJarHashesList()) && !description.equals(activeFailure)) {
            activeFailure = description;
            LOGGER.warning("Cannot load the active procedures: version=%d, cause=%s"
                    .formatted(activeVersion.getNumber(), description));
        }
    }

    private Procedures loadVersion(List<String> jarHashes, boolean isVerified)
            throws IOException, InterruptedException {
        Path versionDirectory;
        synchronized (directoryLock) {
            versionDirectory =
                    Files.createDirectories(getVersionDirectory(jarHashes)).toRealPath();
        }
        List<Path> jars = new ArrayList<>();
        for (String jarHash : jarHashes) {
            Path jar = versionDirectory.resolve(jarHash + ".jar");
            if (!JarStore.hasHash(jar, jarHash)) {
                try (KopraClient client = new KopraClient(clientConfig.get())) {
                    new JarStore(client, READ_TIMEOUT).downloadJar(jarHash, jar);
                }
            }
            jars.add(jar);
        }
        try {
            return configuredProcedures.loadVersion(jars, versionDirectory, isVerified);
        } catch (IOException e) {
            throw new InvalidJarException(e);
        }
    }

    private Path getVersionDirectory(List<String> jarHashes) {
        return directory.resolve(
                Hashing.sha256().hashUnencodedChars(String.join("", jarHashes)).toString());
    }

    private void unloadExpiredVersions() {
        synchronized (directoryLock) {
            findActiveProcedures().ifPresent(this::moveGauges);
            try {
                for (Procedures procedures : removeExpiredVersions()) {
                    procedures.close();
                    procedures.closeJarFiles();
                }
                deleteUnusedDirectories();
            } catch (IOException | UncheckedIOException e) {
                LOGGER.warning("Cannot delete an inactive version of the procedures: " + e);
            }
        }
    }

    private void moveGauges(Procedures procedures) {
        if (!procedures.equals(meteredProcedures)) {
            meteredProcedures.removeGauges();
            procedures.registerGauges();
            meteredProcedures = procedures;
        }
    }

    /** Also removes the failed loads, which {@link #selectVersion} then repeats. */
    private synchronized List<Procedures> removeExpiredVersions() {
        List<Procedures> expired = new ArrayList<>();
        versionsByHashes.entrySet().removeIf(entry -> {
            Procedures procedures = entry.getValue().findProcedures();
            if (procedures == null) {
                return entry.getValue().procedures.isCompletedExceptionally();
            }
            return !entry.getKey().equals(activeVersion.getJarHashesList())
                    && System.nanoTime() - entry.getValue().expiryNanos > 0
                    && !procedures.hasRunningCalls()
                    && expired.add(procedures);
        });
        return expired;
    }

    private void deleteUnusedDirectories() throws IOException {
        if (Files.exists(directory)) {
            for (Path versionDirectory : MoreFiles.listFiles(directory)) {
                if (!isDirectoryUsed(versionDirectory)) {
                    MoreFiles.deleteRecursively(versionDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
                }
            }
        }
    }

    private synchronized boolean isDirectoryUsed(Path versionDirectory) {
        return getVersionDirectory(activeVersion.getJarHashesList()).equals(versionDirectory)
                || getVersionDirectory(retainedHashes.get()).equals(versionDirectory)
                || versionsByHashes.keySet().stream()
                        .map(this::getVersionDirectory)
                        .anyMatch(versionDirectory::equals);
    }

    /** Keeps the jars on disk for the next start. The event loop must have stopped. */
    @Override
    public void close() throws IOException {
        redeployer.shutdownNow();
        cleaner.close();
        loaders.shutdownNow();
        synchronized (directoryLock) {
            moveGauges(configuredProcedures);
        }
        synchronized (this) {
            for (Version version : versionsByHashes.values()) {
                version.procedures.cancel(false);
                Procedures procedures = version.findProcedures();
                if (procedures != null) {
                    procedures.close();
                }
            }
        }
    }
}
