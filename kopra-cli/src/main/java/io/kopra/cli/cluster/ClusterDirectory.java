package io.kopra.cli.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.kopra.cli.deploy.CertificateDirectory;
import io.kopra.cli.framework.CommandException;
import io.kopra.cli.framework.Json;
import io.kopra.cli.proxy.ProxyFiles;
import io.kopra.client.ClientConfig;
import io.kopra.server.config.NodeConfig;
import io.kopra.server.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The files of a local cluster.
 *
 * <pre>
 * cluster.json     the {@link ClusterState}
 * client.yaml      for clients, with an admin certificate
 * a1/              the disk of node a1
 * config/a1.yaml   its configuration; edits are kept, except of addresses and the keys that options set
 * logs/a1.log
 * certificates/
 * run/             process identities, the proxy's control files, and the lock
 * </pre>
 */
record ClusterDirectory(Path root) {
    private static final List<String> SUBDIRECTORY_NAMES = List.of("config", "logs", "certificates", "run");

    /** The part of a node's memory for the store's caches and write buffers. */
    private static final double STORAGE_MEMORY_FRACTION = 0.3;

    private static final long MIN_STORAGE_MEMORY_BYTES = 32 << 20;

    Path getStateFile() {
        return root.resolve("cluster.json");
    }

    Path getClientConfigFile() {
        return root.resolve("client.yaml");
    }

    Path getDataDirectory(String nodeName) {
        return root.resolve(nodeName);
    }

    Path getNodeConfigFile(String nodeName) {
        return root.resolve("config", nodeName + ".yaml");
    }

    Path getRunFile(String name) {
        return root.resolve("run", name);
    }

    ProxyFiles getProxyFiles() {
        return new ProxyFiles(root.resolve("run"));
    }

    ManagedProcess getProcess(String name) {
        return new ManagedProcess(name, getRunFile(name + ".pid.json"), root.resolve("logs", name + ".log"));
    }

    void requireState() {
        if (!Files.exists(getStateFile())) {
            throw new CommandException(
                    "NO_CLUSTER", "%s holds no local cluster: it has no cluster.json".formatted(root));
        }
    }

    ClusterState readState() throws IOException {
        requireState();
        return Json.readFile(getStateFile(), ClusterState.class);
    }

    void writeState(ClusterState state) throws IOException {
        Json.writeFile(getStateFile(), state);
    }

    /** Refuses to create a cluster on top of files that it did not write. */
    void requireNoClusterFiles(Topology topology) {
        List<Path> paths =
                new ArrayList<>(List.of(getClientConfigFile(), getCertificates().directory()));
        for (LocalNode node : topology.getSlots()) {
            paths.addAll(List.of(getDataDirectory(node.name()), getNodeConfigFile(node.name())));
        }
        for (Path path : paths) {
            // A node's directory may be an empty mount point.
            String[] entries = path.toFile().list();
            if (Files.exists(path) && (entries == null || entries.length > 0)) {
                throw new CommandException(
                        "DIRECTORY_NOT_EMPTY", "%s exists, but %s does not".formatted(path, getStateFile()));
            }
        }
    }

    /** Only the owner may read the keys, or write the files that control the processes. */
    void createDirectories() throws IOException {
        var privateMode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
        Files.createDirectories(root, privateMode);
        for (String name : SUBDIRECTORY_NAMES) {
            Files.createDirectories(root.resolve(name), privateMode);
        }
    }

    /** Returns an empty directory for the native libraries that a JVM extracts, and that a killed one leaves behind. */
    Path createTemporaryDirectory(String processName) throws IOException {
        Path directory = getRunFile(processName + ".tmp");
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        return Files.createDirectory(directory);
    }

    /** Issues the certificates that are missing, and writes the configuration of every node and of the client. */
    void writeConfigs(ClusterState state) throws IOException {
        for (LocalNode node : state.topology().getNodes()) {
            if (state.topology().getMemberIndex(node) == 0) {
                writeNodeConfig(state, node);
            }
        }
        Map<String, Map<String, String>> dialAddresses = new LinkedHashMap<>();
        for (String site : state.topology().getSiteNames()) {
            dialAddresses.put(site, state.ports().createDialAddresses(state.topology(), site));
        }
        createClientConfig(state, state.topology().getNodes(), dialAddresses).writeFile(getClientConfigFile());
    }

    /** Returns a configuration that bypasses the proxy, with the members of the first shard map as seeds. */
    ClientConfig createDirectClientConfig(ClusterState state) throws IOException {
        String site = state.topology().getSiteNames().getFirst();
        return createClientConfig(
                state,
                state.topology().getInitialNodes(),
                Map.of(site, state.ports().createDirectDialAddresses(state.topology())));
    }

    private ClientConfig createClientConfig(
            ClusterState state, List<LocalNode> seedNodes, Map<String, Map<String, String>> dialAddresses)
            throws IOException {
        Map<String, List<String>> seeds = new LinkedHashMap<>();
        for (LocalNode node : seedNodes) {
            seeds.computeIfAbsent(node.site(), _ -> new ArrayList<>()).add(state.getAddress(node));
        }
        return new ClientConfig(
                seedNodes.getFirst().site(), seeds, getCertificates().ensureAdminCertificate(), dialAddresses);
    }

    private void writeNodeConfig(ClusterState state, LocalNode node) throws IOException {
        Path file = getNodeConfigFile(node.name());
        NodeConfig.Builder builder = Files.exists(file)
                ? NodeConfig.loadFile(file).toBuilder()
                : NodeConfig.newBuilder(node.name(), state.getAddress(node), getDataDirectory(node.name()));
        int memberCount = state.topology().membersPerNode();
        long storageMemoryBytes = (long) (state.computeNodeJvm().memoryBytes() * STORAGE_MEMORY_FRACTION);
        builder.setTls(getCertificates().ensureNodeCertificate(node.name(), List.of(PortPlan.HOST, "localhost")))
                .setListenAddress(state.ports().getListenAddress(state.topology(), node))
                .setMetricsAddress(state.ports().getMetricsAddress(state.topology(), node))
                .setDialAddresses(state.ports().createDialAddresses(state.topology(), node.site()))
                .setProcedureJars(
                        state.resources().procedureJars().stream().map(Path::of).toList())
                .setTrustsLocalClocks(state.resources().trustsLocalClocks())
                .setStorageMemoryBytes(memberCount * Math.max(storageMemoryBytes, MIN_STORAGE_MEMORY_BYTES))
                .setMembers(new NodeConfig.MembersConfig(memberCount, PortPlan.countSlotPorts(state.topology())))
                .build()
                .writeFile(file);
    }

    private CertificateDirectory getCertificates() {
        return new CertificateDirectory(root.resolve("certificates"), CertificateAuthority.DEFAULT_AUTHORITY_VALIDITY);
    }
}
