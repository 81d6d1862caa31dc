package io.kopra.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.cli.cluster.ManagedProcess.Signal;
import io.kopra.cli.framework.CommandException;
import io.kopra.client.ClientConfig;
import io.kopra.storage.MemberDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Node processes on loopback with mutual TLS, and a proxy that delays and cuts the links between their sites. All state
 * is in the cluster's directory, so any number of threads and processes may control one cluster. The processes outlive
 * the caller; {@link OwnedCluster} ties them to it.
 *
 * <p>A target is a site, such as {@code a}, or a node, such as {@code a1}. A method that takes targets returns their
 * nodes.
 */
public final class LocalCluster {
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration GRACEFUL_STOP_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration BASE_START_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration START_TIMEOUT_PER_NODE = Duration.ofSeconds(6);
    private static final int MAX_PORT_ATTEMPTS = 5;

    private final ClusterDirectory directory;
    private final ProxyProcess proxy;

    /** Touches nothing: {@link #startCluster} creates the cluster, and every other method needs it to exist. */
    public LocalCluster(Path directory) {
        this.directory = new ClusterDirectory(directory.toAbsolutePath().normalize());
        proxy = new ProxyProcess(this.directory);
    }

    /**
     * Creates the cluster or reopens it, without a partition, and returns when it is ready. A running cluster gets its
     * missing processes back. If this fails, the processes that it started are killed.
     */
    public void startCluster(ClusterOptions options) throws IOException, InterruptedException {
        if (!hasCluster()) {
            directory.requireNoClusterFiles(ClusterState.createState(options).topology());
        }
        directory.createDirectories();
        List<ManagedProcess> startedProcesses = new ArrayList<>();
        boolean isReady = false;
        try {
            ClusterState state = startProcesses(options, startedProcesses);
            try (ClusterStartup startup = createStartup(state)) {
                startup.awaitAnswers(state.topology().getNodes());
                try (ClusterLock _ = ClusterLock.acquireLock(directory)) {
                    startup.initializeCluster();
                }
                startup.awaitReady();
            }
            isReady = true;
        } finally {
            if (!isReady) {
                killProcesses(startedProcesses);
            }
        }
    }

    /** Waits until every member is running and holds grants from all its peers. */
    public void awaitReady() throws IOException, InterruptedException {
        try (ClusterStartup startup = createStartup(directory.readState())) {
            startup.awaitReady();
        }
    }

    /** Asks the nodes to exit, kills those that do not, and returns when no process is left. The data stays. */
    public void stopCluster() throws IOException, InterruptedException {
        stopCluster(GRACEFUL_STOP_TIMEOUT);
    }

    void stopCluster(Duration gracefulStopTimeout) throws IOException, InterruptedException {
        try (ClusterLock _ = lockCluster()) {
            stopProcesses(getProcesses(getNodes()), gracefulStopTimeout);
            killProcesses(getAllProcesses());
        }
    }

    /** Sends SIGTERM, kills the nodes that do not exit, and returns when none is left. */
    public List<LocalNode> stopNodes(List<String> targets) throws IOException, InterruptedException {
        try (ClusterLock _ = lockCluster()) {
            List<LocalNode> nodes = resolveTargets(targets);
            stopProcesses(getProcesses(nodes), GRACEFUL_STOP_TIMEOUT);
            return nodes;
        }
    }

    /** Kills every process, and returns when none is left. */
    public void killCluster() throws IOException, InterruptedException {
        try (ClusterLock _ = lockCluster()) {
            killProcesses(getAllProcesses());
        }
    }

    /** Sends SIGKILL, and returns when the processes have exited. */
    public List<LocalNode> killNodes(List<String> targets) throws IOException, InterruptedException {
        try (ClusterLock _ = lockCluster()) {
            List<LocalNode> nodes = resolveTargets(targets);
            killProcesses(getProcesses(nodes));
            return nodes;
        }
    }

    /** Kills the nodes that are running, and returns when their new processes are started, but not yet ready. */
    public List<LocalNode> restartNodes(List<String> targets) throws IOException, InterruptedException {
        try (ClusterLock _ = lockCluster()) {
            ClusterState state = directory.readState();
            List<LocalNode> nodes = resolveTargets(targets);
            proxy.applyState(state);
            killProcesses(getProcesses(nodes));
            for (LocalNode node : nodes) {
                startNode(state, node);
            }
            return nodes;
        }
    }

    /** Sends SIGSTOP to the nodes that are running. */
    public List<LocalNode> pauseNodes(List<String> targets) throws IOException, InterruptedException {
        return signalNodes(targets, Signal.STOP);
    }

    public List<LocalNode> resumeNodes(List<String> targets) throws IOException, InterruptedException {
        return signalNodes(targets, Signal.CONT);
    }

    /**
     * Replaces the partition, and returns when it is in effect. Sites on no side reach every site.
     *
     * @param isOneWay only what a side sends to the sides after it is lost
     */
    public void partitionSites(List<List<String>> sides, boolean isOneWay) throws IOException, InterruptedException {
        checkArgument(sides.size() != 1, "A partition needs at least two sides");
        try (ClusterLock _ = lockCluster()) {
            ClusterState state = directory.readState();
            sides.forEach(side -> side.forEach(state.topology()::requireSite));
            applyToRunningCluster(state.withConditions(state.conditions().withPartition(sides, isOneWay)));
        }
    }

    /** Partitions {@code site} from all other sites. */
    public void isolateSite(String site) throws IOException, InterruptedException {
        List<String> otherSites = new ArrayList<>(getSiteNames());
        otherSites.remove(site);
        partitionSites(List.of(List.of(site), otherSites), false);
    }

    public void healPartition() throws IOException, InterruptedException {
        partitionSites(List.of(), false);
    }

    /** Starts an empty node at {@code site}, and returns when it answers. It is not yet a member of the shard map. */
    public LocalNode addNode(String site) throws IOException, InterruptedException {
        ClusterState state;
        LocalNode node;
        List<LocalNode> members;
        try (ClusterLock _ = lockCluster()) {
            Topology topology = directory.readState().topology();
            node = topology.findSpareSlot(site);
            state = directory.readState().withTopology(topology.withAddedNode(node));
            applyToRunningCluster(state);
            directory.writeConfigs(state);
            members = resolveTargets(List.of(node.name()));
            for (LocalNode member : members) {
                startNode(state, member);
            }
        }
        try (ClusterStartup startup = createStartup(state)) {
            startup.awaitAnswers(members);
        }
        return node;
    }

    public boolean hasCluster() {
        return Files.exists(directory.getStateFile());
    }

    public Path getDirectory() {
        return directory.root();
    }

    public Path getClientConfigFile() {
        return directory.getClientConfigFile();
    }

    /** Returns the configuration of a client at {@code site}, which partitions affect. */
    public ClientConfig loadClientConfig(String site) {
        return ClientConfig.loadFile(getClientConfigFile()).withSite(site);
    }

    /** Returns the configuration of a client that reaches every node at once, whatever the partition. */
    public ClientConfig createDirectClientConfig() throws IOException {
        return directory.createDirectClientConfig(directory.readState());
    }

    public List<String> getSiteNames() throws IOException {
        return directory.readState().topology().getSiteNames();
    }

    public List<LocalNode> getNodes() throws IOException {
        return directory.readState().topology().getNodes();
    }

    /** Returns the address that the shard map has, or would have, for {@code node}. */
    public String getAddress(LocalNode node) throws IOException {
        return directory.readState().getAddress(node);
    }

    /** Returns the directory with all the state of a node. Deleting it is the loss of a disk. */
    public Path getDataDirectory(String nodeName) {
        return directory.getDataDirectory(nodeName);
    }

    public Path getNodeConfigFile(String nodeName) {
        return directory.getNodeConfigFile(nodeName);
    }

    public Path getLogFile(String nodeName) {
        return directory.getProcess(nodeName).logFile();
    }

    /** Returns the pid of a node that is running or paused. */
    public Optional<Long> findPid(String nodeName) throws IOException {
        return directory.getProcess(nodeName).findPid();
    }

    private ClusterState startProcesses(ClusterOptions options, List<ManagedProcess> startedProcesses)
            throws IOException, InterruptedException {
        try (ClusterLock _ = ClusterLock.acquireLock(directory)) {
            ClusterState state =
                    hasCluster() ? directory.readState().withOptions(options) : ClusterState.createState(options);
            boolean isRunning = hasCluster() && hasLiveProcess();
            if (!proxy.getProcess().isAlive()) {
                startedProcesses.add(proxy.getProcess());
            }
            if (isRunning) {
                proxy.applyState(state);
            } else {
                state = reservePorts(state);
            }
            directory.writeState(state);
            directory.writeConfigs(state);
            for (LocalNode node : state.topology().getNodes()) {
                ManagedProcess process = directory.getProcess(node.name());
                if (process.isAlive()) {
                    process.sendSignal(Signal.CONT);
                } else {
                    startedProcesses.add(process);
                    startNode(state, node);
                }
            }
            return state;
        }
    }

    /** Starts the proxy on free ports. Of two clusters that choose one range at once, only one proxy binds it. */
    private ClusterState reservePorts(ClusterState requestedState) throws IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            ClusterState state =
                    requestedState.withPorts(requestedState.ports().ensureFreePorts(requestedState.topology()));
            try {
                proxy.applyState(state);
                return state;
            } catch (IOException e) {
                if (attempt == MAX_PORT_ATTEMPTS || proxy.getProcess().isAlive()) {
                    throw e;
                }
            }
        }
    }

    private void applyToRunningCluster(ClusterState state) throws IOException, InterruptedException {
        if (!hasLiveProcess()) {
            throw new CommandException("NOT_RUNNING", "The cluster in %s is stopped".formatted(getDirectory()));
        }
        directory.writeState(state);
        proxy.applyState(state);
    }

    private void startNode(ClusterState state, LocalNode node) throws IOException {
        MemberDirectories.requireMemberCount(
                getDataDirectory(node.getNodeName()), state.topology().membersPerNode());
        List<String> extraOptions = new ArrayList<>(state.resources().javaOptions());
        extraOptions.add("-Djava.io.tmpdir=" + directory.createTemporaryDirectory(node.name()));
        directory
                .getProcess(node.name())
                .startProcess(ManagedProcess.createJavaCommand(
                        state.computeNodeJvm().createOptions(extraOptions),
                        "io.kopra.cli.Main",
                        "start",
                        "--config",
                        getNodeConfigFile(node.getNodeName()).toString(),
                        "--member-index=" + state.topology().getMemberIndex(node)));
    }

    private ClusterStartup createStartup(ClusterState state) throws IOException {
        int nodeCount = state.topology().getNodes().size();
        return new ClusterStartup(
                directory, state, BASE_START_TIMEOUT.plus(START_TIMEOUT_PER_NODE.multipliedBy(nodeCount)));
    }

    private List<LocalNode> signalNodes(List<String> targets, Signal signal) throws IOException, InterruptedException {
        try (ClusterLock _ = lockCluster()) {
            List<LocalNode> nodes = resolveTargets(targets);
            sendSignals(getProcesses(nodes), signal);
            return nodes;
        }
    }

    private ClusterLock lockCluster() throws IOException, InterruptedException {
        directory.requireState();
        return ClusterLock.acquireLock(directory);
    }

    private List<LocalNode> resolveTargets(List<String> targets) throws IOException {
        return directory.readState().topology().resolveTargets(targets);
    }

    private boolean hasLiveProcess() throws IOException {
        for (ManagedProcess process : getAllProcesses()) {
            if (process.isAlive()) {
                return true;
            }
        }
        return false;
    }

    private List<ManagedProcess> getProcesses(List<LocalNode> nodes) {
        return nodes.stream().map(node -> directory.getProcess(node.name())).toList();
    }

    private List<ManagedProcess> getAllProcesses() throws IOException {
        List<ManagedProcess> processes = new ArrayList<>(getProcesses(getNodes()));
        processes.add(proxy.getProcess());
        return processes;
    }

    private static void sendSignals(List<ManagedProcess> processes, Signal signal)
            throws IOException, InterruptedException {
        for (ManagedProcess process : processes) {
            process.sendSignal(signal);
        }
    }

    private static void stopProcesses(List<ManagedProcess> processes, Duration gracefulStopTimeout)
            throws IOException, InterruptedException {
        sendSignals(processes, Signal.TERM);
        sendSignals(processes, Signal.CONT);
        long deadlineNanos = System.nanoTime() + gracefulStopTimeout.toNanos();
        for (ManagedProcess process : processes) {
            process.awaitExit(deadlineNanos);
        }
        killProcesses(processes);
    }

    private static void killProcesses(List<ManagedProcess> processes) throws IOException, InterruptedException {
        sendSignals(processes, Signal.KILL);
        long deadlineNanos = System.nanoTime() + EXIT_TIMEOUT.toNanos();
        for (ManagedProcess process : processes) {
            if (!process.awaitExit(deadlineNanos)) {
                throw new IOException("Process %s is still running %d s after SIGKILL"
                        .formatted(process.name(), EXIT_TIMEOUT.toSeconds()));
            }
        }
    }
}
