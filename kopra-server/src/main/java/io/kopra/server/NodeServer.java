package io.kopra.server;

import io.kopra.core.environment.RestartException;
import io.kopra.server.config.NodeConfig;
import io.kopra.server.security.NodeTls;
import io.kopra.storage.DataDamageException;
import io.kopra.storage.OpenDirectory;
import io.kopra.storage.StorageEnvironment;
import io.kopra.storage.StorageStatistics;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** A running node. When its data is lost or damaged, it sets that data aside and continues as an empty node. */
public final class NodeServer implements AutoCloseable {
    private static final Logger LOGGER = Logger.getLogger(NodeServer.class.getName());

    private static final Duration CERTIFICATE_RELOAD_INTERVAL = Duration.ofSeconds(5);

    private final NodeConfig config;
    private final StorageEnvironment storageEnvironment;
    private final Consumer<Throwable> fatalErrorHandler;
    private final NodeResources resources;

    private final CountDownLatch terminated = new CountDownLatch(1);
    private final ScheduledExecutorService certificateReloader = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("kopra-certificates").daemon().factory());

    /** The first failure of the current instance. Later ones are its effects. */
    private AtomicReference<@Nullable Throwable> instanceFailure = new AtomicReference<>();

    private volatile @Nullable NodeInstance instance;

    private NodeServer(NodeConfig config, StorageEnvironment storageEnvironment, Consumer<Throwable> fatalErrorHandler)
            throws IOException {
        this.config = config;
        this.storageEnvironment = storageEnvironment;
        this.fatalErrorHandler = fatalErrorHandler;
        resources = new NodeResources(config, this::readStorageStatistics);
    }

    /**
     * Recovers from the data directory and returns once the node listens. A later failure of storage or of an invariant
     * halts the JVM.
     *
     * @throws IOException with a one-line message, if the node cannot start
     */
    public static NodeServer start(NodeConfig config) throws IOException {
        return start(config, NodeProcess::haltProcess);
    }

    /** As {@link #start(NodeConfig)}, but a fatal error stops only the node, and goes to {@code fatalErrorHandler}. */
    public static NodeServer start(NodeConfig config, Consumer<Throwable> fatalErrorHandler) throws IOException {
        return start(config, StorageEnvironment.SYSTEM, fatalErrorHandler);
    }

    /** As {@link #start(NodeConfig, Consumer)}, with the files, the clock and the sizes of {@code storageEnvironment}. */
    public static NodeServer start(
            NodeConfig config, StorageEnvironment storageEnvironment, Consumer<Throwable> fatalErrorHandler)
            throws IOException {
        NodeServer server = new NodeServer(config, storageEnvironment, fatalErrorHandler);
        try {
            server.startInstance();
        } catch (IOException e) {
            try (server) {
                throw OpenDirectory.describeFailure(e);
            }
        } catch (RuntimeException e) {
            server.close();
            throw e;
        }
        NodeTls tls = server.resources.getTls();
        if (tls == null) {
            LOGGER.warning("The node is insecure: traffic is not encrypted, and every caller has every permission");
        } else {
            long intervalMillis = CERTIFICATE_RELOAD_INTERVAL.toMillis();
            var _ = server.certificateReloader.scheduleWithFixedDelay(
                    tls::reloadFiles, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
        }
        LOGGER.info("Listening on %s, with %d procedures"
                .formatted(
                        config.network().listenAddress(),
                        server.resources.getProcedures().listNames().size()));
        return server;
    }

    /** Blocks until {@link #close} has finished. */
    public void awaitTermination() throws InterruptedException {
        terminated.await();
    }

    /** Refuses new client requests, finishes the running ones, resigns, and releases the port and the directory. */
    @Override
    public synchronized void close() throws IOException {
        if (terminated.getCount() == 0) {
            return;
        }
        certificateReloader.shutdown();
        try (resources) {
            stopInstance();
        } finally {
            terminated.countDown();
        }
    }

    /** Returns nothing while the storage opens or closes. Any thread may call this. */
    public Optional<StorageStatistics> readStorageStatistics() {
        return findInstance().map(NodeInstance::getStorageStatistics);
    }

    /** Returns nothing while an instance starts or stops. */
    Optional<NodeInstance> findInstance() {
        return Optional.ofNullable(instance);
    }

    private synchronized void startInstance() throws IOException {
        try {
            createInstance();
        } catch (DataDamageException e) {
            quarantineData(e);
            createInstance();
        }
    }

    private void createInstance() throws IOException {
        AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
        instanceFailure = firstFailure;
        instance = NodeInstance.startInstance(config, resources, storageEnvironment, failure -> {
            if (!firstFailure.compareAndSet(null, failure)) {
                return;
            }
            if (failure instanceof DataDamageException || failure instanceof RestartException) {
                Thread.ofPlatform().name("kopra-restart").start(() -> replaceInstance(firstFailure));
            } else {
                fatalErrorHandler.accept(failure);
            }
        });
    }

    private synchronized void replaceInstance(AtomicReference<@Nullable Throwable> failedInstance) {
        if (!failedInstance.equals(instanceFailure) || instance == null) {
            return;
        }
        try {
            stopInstance();
            startInstance();
        } catch (IOException | RuntimeException | Error e) {
            fatalErrorHandler.accept(e);
        }
    }

    /** Also sets the data aside if the instance found it damaged, so that a concurrent stop cannot lose the verdict. */
    private void stopInstance() throws IOException {
        NodeInstance current = instance;
        if (current == null) {
            return;
        }
        instance = null;
        try {
            if (instanceFailure.get() == null) {
                current.drainRequests();
                current.resignLeadership(config.protocol().timing().leaseDuration());
            }
            current.stop();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("Interrupted while the node was stopping", e);
        }
        if (instanceFailure.get() instanceof DataDamageException damage) {
            quarantineData(damage);
        } else if (instanceFailure.get() instanceof RestartException restart) {
            LOGGER.info("Restarting the node: " + restart.getMessage());
        }
    }

    private void quarantineData(DataDamageException damage) throws IOException {
        if (damage instanceof MemberRemovedException) {
            resources.getDataDirectory().deleteData();
            LOGGER.info("Deleted the data, except for any earlier set-aside/, and continuing as an empty node: "
                    + damage.getMessage());
            return;
        }
        LOGGER.severe("Setting the data aside and continuing as an empty node: " + damage.getMessage());
        resources.getDataDirectory().quarantineData(String.valueOf(damage.getMessage()));
    }
}
