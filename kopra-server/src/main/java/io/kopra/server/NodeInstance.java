package io.kopra.server;

import io.kopra.api.KopraException;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.environment.DataLossHandler;
import io.kopra.core.environment.Environment;
import io.kopra.core.environment.MemoryPool;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.model.NodeSettings.Capacity;
import io.kopra.core.model.SupportedVersions;
import io.kopra.core.node.Node;
import io.kopra.core.proto.Frame;
import io.kopra.core.runtime.Intervals;
import io.kopra.server.config.NodeConfig;
import io.kopra.server.metrics.NodeMonitor;
import io.kopra.server.metrics.Release;
import io.kopra.server.peer.FrameReceiver;
import io.kopra.server.peer.PeerDialer;
import io.kopra.server.peer.PeerNetwork;
import io.kopra.server.peer.TrafficCounters;
import io.kopra.server.procedure.DeployedProcedures;
import io.kopra.server.procedure.LastDeployment;
import io.kopra.server.reactor.Priority;
import io.kopra.server.reactor.Reactor;
import io.kopra.server.reactor.SystemClock;
import io.kopra.server.rpc.AdminService;
import io.kopra.server.rpc.AdmissionQueue;
import io.kopra.server.rpc.BackupTasks;
import io.kopra.server.rpc.ConnectionLimits;
import io.kopra.server.rpc.KopraService;
import io.kopra.server.rpc.NodeTaskHost;
import io.kopra.server.rpc.RequestQueue;
import io.kopra.server.rpc.RpcServer;
import io.kopra.server.rpc.SelfClients;
import io.kopra.server.rpc.StatusCollector;
import io.kopra.server.scheduling.BackgroundScheduler;
import io.kopra.server.security.NodeTls;
import io.kopra.server.security.RevocationList;
import io.kopra.storage.DataDamageException;
import io.kopra.storage.DiskStorage;
import io.kopra.storage.StorageEnvironment;
import io.kopra.storage.StorageStatistics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.logging.Logger;
import java.util.stream.Stream;

/**
 * One {@link Node} with its storage, event loop and connections. After data loss the process replaces all of it, so no
 * callback, frame or request of the old node can reach the new one.
 */
final class NodeInstance {
    private static final Logger LOGGER = Logger.getLogger(NodeInstance.class.getName());

    private static final long STATUS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long STARTING_STATUS_INTERVAL_NANOS =
            Duration.ofMillis(100).toNanos();
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

    private final NodeResources resources;
    private final Consumer<Throwable> failureHandler;
    private final NodeMonitor monitor;
    private final TrafficCounters traffic = new TrafficCounters();
    private final LocalClockTrust localClockTrust;
    private final MappedSyncWatermark syncWatermark;
    private final Reactor reactor;
    private final Capacity capacity =
            Capacity.computeForHeap(Runtime.getRuntime().maxMemory());
    private final MemoryPool memory = new MemoryPool(capacity);
    private final PeerNetwork network;
    private final DiskStorage storage;
    private final DeployedProcedures procedures;
    private final Node node;
    private final RevocationList revocations;
    private final LastDeployment lastDeployment;

    /** An empty node can wait long for its admission, and refuses the keys that this map revokes meanwhile. */
    private volatile ShardMap peerShardMap = ShardMap.getDefaultInstance();

    private final AdmissionQueue admission;
    private final RequestQueue requests;
    private final RpcServer rpcServer;
    private long nextStatusNanos;

    /**
     * Recovers from the data directory and starts to serve.
     *
     * @param failureHandler called on any thread, maybe more than once, when the node can no longer run
     * @throws DataDamageException if the data must be set aside
     */
    static NodeInstance startInstance(
            NodeConfig config,
            NodeResources resources,
            StorageEnvironment storageEnvironment,
            Consumer<Throwable> failureHandler)
            throws IOException {
        Reactor reactor = new Reactor(config.protocol().iterationInterval(), failureHandler);
        try {
            return new NodeInstance(config, resources, storageEnvironment, failureHandler, reactor);
        } catch (IOException | RuntimeException e) {
            reactor.cancelStart();
            throw e;
        }
    }

    private NodeInstance(
            NodeConfig config,
            NodeResources resources,
            StorageEnvironment storageEnvironment,
            Consumer<Throwable> failureHandler,
            Reactor reactor)
            throws IOException {
        this.resources = resources;
        this.failureHandler = failureHandler;
        monitor = resources.getMonitor();
        localClockTrust = new LocalClockTrust(config);
        syncWatermark =
                MappedSyncWatermark.openWatermark(resources.getDataDirectory().getPath());
        this.reactor = reactor;
        admission = new AdmissionQueue(reactor, () -> AdmissionQueue.MAX_QUEUED_NANOS);
        NodeTls tls = resources.getTls();
        PeerDialer dialer =
                new PeerDialer(config.network().address(), tls, config.network().dialAddresses());
        FrameReceiver receiver = new FrameReceiver(
                this::receiveFrame, () -> monitor.getShardMap().getClusterId());
        network = new PeerNetwork(reactor, resources.getIoThreads(), dialer, receiver, traffic, memory);
        storage = DiskStorage.open(
                resources.getDataDirectory(),
                config.storage().createSettings(Runtime.getRuntime().maxMemory()),
                storageEnvironment,
                callback -> reactor.submitEvent(Priority.STORAGE, callback),
                this::reportFailure);
        procedures = new DeployedProcedures(
                resources.getProcedures(), () -> SelfClients.createConfig(config.network(), monitor.getShardMap()));
        try {
            node = recoverNode(config);
            publishRouting();
            checkAddress(config);
            revocations = new RevocationList(
                    resources.getDataDirectory().getOpenPath(),
                    monitor::getShardMap,
                    key -> repeatChange(MembershipChange.newBuilder().setRevokeKey(key)));
            lastDeployment = new LastDeployment(resources.getDataDirectory().getOpenPath(), monitor::getShardMap);
            Optional<String> clockProblem = localClockTrust.findProblem();
            if (clockProblem.isPresent()) {
                throw new IOException(clockProblem.get());
            }
            requests = new RequestQueue(reactor, node, resources.getRequestMetrics(), admission);
            rpcServer = new RpcServer(
                    config.network().listenAddress(),
                    tls == null ? null : tls::getServerContext,
                    resources.getIoThreads(),
                    createServices(config),
                    ConnectionLimits.computeForProcess());
        } catch (IOException | RuntimeException e) {
            procedures.close();
            storage.close();
            throw e;
        }
        storage.startErasures(onStored -> reactor.submitEvent(Priority.CONTROL, () -> node.storeAllGroups(onStored)));
        procedures.startRedeployment(
                lastDeployment,
                state -> repeatChange(MembershipChange.newBuilder().setSetProcedures(state)));
        procedures.startJarRepair(monitor::getShardMap);
        procedures.startCleanup();
        reactor.setUrgentSyncCheck(node::hasUrgentSync);
        reactor.start(this::finishIteration);
    }

    /** Any thread may call this. It takes no lock. */
    BackgroundScheduler.NodeLoad readLoad() {
        return new BackgroundScheduler.NodeLoad(reactor.getBusyNanos(), storage.isBehind());
    }

    StorageStatistics getStorageStatistics() {
        return storage.getStatistics();
    }

    /** Refuses new client requests and waits briefly for the running ones. */
    void drainRequests() throws InterruptedException {
        monitor.recordDraining();
        reactor.submitEvent(Priority.CONTROL, () -> {
            rpcServer.setServing(false);
            syncWatermark.restoreFile(node.getStatus());
        });
        rpcServer.drainGrpcConnections();
        if (!requests.drainRequests(DRAIN_TIMEOUT)) {
            LOGGER.warning("Stopping with requests that did not end within " + DRAIN_TIMEOUT);
        }
    }

    /** Lets other sites take over this node's groups. That takes one lease duration if they have a majority. */
    void resignLeadership(Duration leaseDuration) throws InterruptedException {
        CountDownLatch resigned = new CountDownLatch(1);
        reactor.submitEvent(Priority.CONTROL, () -> node.resignLeadership(resigned::countDown));
        Duration timeout = leaseDuration.plus(DRAIN_TIMEOUT);
        if (!resigned.await(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
            LOGGER.warning("Stopping although the leadership was not resigned within " + timeout);
        }
    }

    void stop() throws IOException, InterruptedException {
        if (!reactor.stop()) {
            LOGGER.warning("A job or procedure is still running while the node stops");
        }
        network.closeLinks();
        rpcServer.stop();
        storage.close();
        procedures.close();
        monitor.publishStatus(NodeStatus.getDefaultInstance());
    }

    void reportDataLoss(String reason) {
        reportFailure(new DataDamageException(reason));
    }

    private void reportFailure(Throwable failure) {
        reactor.requestStop();
        failureHandler.accept(failure);
    }

    private Environment createEnvironment() {
        return new Environment(
                SystemClock.INSTANCE,
                new SplittableRandom(new SecureRandom().nextLong()),
                storage,
                syncWatermark,
                network,
                reactor.getWorkers(),
                admission,
                memory,
                new DataLossHandler() {
                    @Override
                    public void accept(String reason) {
                        reportDataLoss(reason);
                    }

                    @Override
                    public void handleRemoval(String reason) {
                        reportFailure(new MemberRemovedException(reason));
                    }
                });
    }

    private void receiveFrame(Frame frame) {
        node.receiveFrame(frame);
    }

    private RpcServer.Services createServices(NodeConfig config) {
        return new RpcServer.Services(
                new KopraService(
                        reactor,
                        requests,
                        monitor::getShardMap,
                        () -> monitor.getStatus().getState() == NodeState.RUNNING,
                        monitor::getRedirect,
                        Intervals.fromTiming(config.protocol().timing()),
                        localClockTrust::isTrusted,
                        node::closeConnection),
                new AdminService(
                        reactor,
                        node,
                        this::readStatusWithUsage,
                        new StatusCollector(config.network(), monitor::getShardMap),
                        new BackupTasks(config.network(), monitor::getShardMap, new NodeTaskHost(reactor, node)),
                        procedures,
                        storage::eraseDeletedData),
                network,
                () -> revocations.refreshKeyHashes(peerShardMap));
    }

    private void repeatChange(MembershipChange.Builder change) {
        reactor.submitEvent(Priority.CONTROL, () -> {
            try {
                node.changeMembership(change.build(), _ -> {});
            } catch (KopraException _) {
                // The node does not run yet. The caller repeats the change.
            }
        });
    }

    private Node recoverNode(NodeConfig config) throws IOException {
        try {
            return new Node(createNodeSettings(config), createEnvironment(), procedures);
        } catch (IllegalStateException | UncheckedIOException e) {
            throw new IOException("Cannot start from " + config.storage().dataDirectory() + ": " + e.getMessage(), e);
        }
    }

    /** Node names repeat between clusters, so the address is what reveals the directory of another cluster. */
    private void checkAddress(NodeConfig config) throws IOException {
        ShardMap shardMap = monitor.getShardMap();
        List<String> addresses = shardMap.getMembersList().stream()
                .filter(member -> member.getNodeName().equals(config.nodeName()))
                .map(Member::getAddress)
                .toList();
        if (!addresses.isEmpty()
                && !addresses.contains(config.network().address())
                && !addresses.contains(config.network().previousAddress())) {
            throw new IOException(("The data directory %s belongs to cluster %s, where node %s has address %s, not %s."
                            + " If the node has moved, set previous_address")
                    .formatted(
                            config.storage().dataDirectory(),
                            shardMap.getClusterId(),
                            config.nodeName(),
                            addresses.getLast(),
                            config.network().address()));
        }
    }

    private long finishIteration() {
        long dueNanos = node.finishIteration();
        publishRouting();
        long nowNanos = SystemClock.INSTANCE.getMonotonicNanos();
        if (nowNanos >= nextStatusNanos) {
            NodeStatus status = readStatus().build();
            monitor.publishStatus(status);
            node.drainSlowRequests().forEach(LOGGER::info);
            syncWatermark.restoreFile(status);
            rpcServer.setServing(monitor.isReady());
            nextStatusNanos = nowNanos
                    + (status.getState() == NodeState.RUNNING ? STATUS_INTERVAL_NANOS : STARTING_STATUS_INTERVAL_NANOS);
        }
        return Math.min(dueNanos, nextStatusNanos);
    }

    @SuppressWarnings("ReferenceEquality") // Runs in each iteration, and equals() would compare every shard.
    private void publishRouting() {
        monitor.publishRedirect(
                monitor.getShardMap().getVersion() == 0
                        ? node.getRedirect().toBuilder()
                                .addAllSiblingAddresses(resources.getSiblingAddresses())
                                .build()
                        : node.getRedirect());
        ShardMap shardMap = Objects.requireNonNullElse(node.getShardMap(), ShardMap.getDefaultInstance());
        if (shardMap != monitor.getShardMap()) {
            localClockTrust.checkMembers(shardMap);
            monitor.publishShardMap(shardMap);
        }
        // This follows the node's own map, so that no moment lacks both.
        if (node.getPeerShardMap() != peerShardMap) {
            peerShardMap = node.getPeerShardMap();
        }
    }

    private NodeStatus.Builder readStatus() {
        NodeTls tls = resources.getTls();
        return node.getStatus().toBuilder()
                .setRelease(Release.NAME)
                .setKeyHash(tls == null ? "" : tls.getKeyHash())
                .setRevocationMapVersion(rpcServer.getRevocationMapVersion())
                .putAllMemoryBytes(memory.listUsedBytes())
                .addAllProblems(listProblems())
                .addAllStageDelays(reactor.listStageDelays())
                .putAllCounters(traffic.getTotals())
                .putCounters("failed_handshakes", rpcServer.getFailedHandshakeCount())
                .putCounters("inline_jobs", reactor.getInlineJobCount())
                .putCounters("loop_thread_replacements", reactor.getThreadReplacementCount())
                .putCounters("loop_iterations", reactor.getIterationCount())
                .putCounters("loop_delays", reactor.getDelayCount());
    }

    private List<String> listSetAsidePaths() {
        try {
            return resources.getDataDirectory().listSetAsideDirectories().stream()
                    .map(Path::toString)
                    .toList();
        } catch (IOException exception) {
            return List.of("a directory that cannot be listed (" + exception + ")");
        }
    }

    private List<String> listProblems() {
        return Stream.of(
                        localClockTrust.findProblem(),
                        syncWatermark.findProblem(),
                        procedures.findProblem(),
                        lastDeployment.findProblem(),
                        revocations.findProblem())
                .flatMap(Optional::stream)
                .toList();
    }

    /** Metrics leave these out: the JVM's own meters have them, and the heap sizes are not totals. */
    private NodeStatus readStatusWithUsage() {
        return resources
                .getRequestMetrics()
                .fillStatus(readStatus())
                .addAllSetAsidePaths(listSetAsidePaths())
                .addAllSiblingAddresses(resources.getSiblingAddresses())
                .setCpuTimeNanos(resources.getUsage().getCpuNanos())
                .putCounters("heap_used_bytes", resources.getUsage().getHeapUsedBytes())
                .putCounters("heap_after_gc_bytes", resources.getUsage().getHeapAfterCollectionBytes())
                .build();
    }

    private NodeSettings createNodeSettings(NodeConfig config) {
        return new NodeSettings(
                config.nodeName(),
                config.network().address(),
                resources.getSiblingAddresses(),
                config.protocol().timing(),
                capacity,
                config.protocol().readPolicy(),
                SupportedVersions.BUILD);
    }
}
