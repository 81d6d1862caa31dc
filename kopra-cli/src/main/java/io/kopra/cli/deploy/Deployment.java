package io.kopra.cli.deploy;

import io.kopra.cli.framework.CommandException;
import io.kopra.client.ClientConfig;
import io.kopra.client.config.Addresses;
import io.kopra.client.config.TlsFiles;
import io.kopra.server.config.NodeConfig;
import io.kopra.server.config.NodeMembers;
import io.kopra.server.security.CertificateAuthority;
import io.kopra.server.security.NodeTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The rendered files of a deployment.
 *
 * <pre>
 * certificates/   the CA and all that it has issued; stays with the operator
 * client.yaml     with an admin certificate, and every node as a seed
 * nodes/a1/       node.yaml, ca.crt, node.crt and node.key, for the host of a1
 * </pre>
 */
public record Deployment(Path root) {
    public Path getClientConfigFile() {
        return root.resolve("client.yaml");
    }

    public Path getNodeDirectory(String nodeName) {
        return root.resolve("nodes", nodeName);
    }

    /** Keeps an existing node's configuration, and copies its certificate again, which may have been renewed. */
    public void renderFiles(HostsFile hosts) throws IOException {
        hosts.nodes().forEach(this::requireUnchangedAddress);
        hosts.nodes().forEach(this::requireExistingAuthority);
        Files.createDirectories(
                root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        var certificates =
                new CertificateDirectory(root.resolve("certificates"), CertificateAuthority.DEFAULT_VALIDITY);
        for (HostsFile.Node node : hosts.nodes()) {
            requireUsableCertificate(node, certificates);
        }
        Map<String, List<String>> seeds = new LinkedHashMap<>();
        for (HostsFile.Node node : hosts.nodes()) {
            renderNode(node, hosts.dataDirectory().resolve(node.name()), certificates);
            seeds.computeIfAbsent(node.site(), _ -> new ArrayList<>()).add(node.address());
        }
        TlsFiles adminFiles = certificates.ensureAdminCertificate();
        if (Files.notExists(getClientConfigFile())) {
            new ClientConfig(hosts.nodes().getFirst().site(), seeds, adminFiles, Map.of())
                    .writeFile(getClientConfigFile());
            return;
        }
        ClientConfig existing = ClientConfig.loadFile(getClientConfigFile());
        if (!existing.seeds().equals(seeds)) {
            String site = seeds.containsKey(existing.site())
                    ? existing.site()
                    : hosts.nodes().getFirst().site();
            new ClientConfig(site, seeds, existing.tls(), existing.dialAddresses()).writeFile(getClientConfigFile());
        }
    }

    private void renderNode(HostsFile.Node node, Path dataDirectory, CertificateDirectory certificates)
            throws IOException {
        InetSocketAddress address = Addresses.parseAddress(node.address());
        String host = address.getHostString();
        Path directory = Files.createDirectories(getNodeDirectory(node.name()));
        TlsFiles issued = certificates.ensureNodeCertificate(node.name(), List.of(host));
        TlsFiles tls = new TlsFiles(
                copyFile(issued.ca(), directory.resolve("ca.crt")),
                copyFile(issued.certificate(), directory.resolve("node.crt")),
                copyFile(issued.key(), directory.resolve("node.key")));
        if (!Files.exists(getNodeConfigFile(node))) {
            boolean isLoopback = NodeMembers.hasLoopbackHost(node.address());
            NodeConfig.newBuilder(node.name(), node.address(), dataDirectory)
                    .setListenAddress(isLoopback ? node.address() : "0.0.0.0:" + address.getPort())
                    .setTls(tls)
                    .build()
                    .writeFile(getNodeConfigFile(node));
        }
    }

    /** Applies the check of the node's start, so that no working certificate is replaced with one that it refuses. */
    private static void requireUsableCertificate(HostsFile.Node node, CertificateDirectory certificates)
            throws IOException {
        String host = Addresses.parseAddress(node.address()).getHostString();
        TlsFiles issued = certificates.ensureNodeCertificate(node.name(), List.of(host));
        try {
            var _ = new NodeTls(issued, node.address());
        } catch (IOException e) {
            throw new CommandException(
                    "INVALID_REQUEST",
                    "%s. If node %s has moved, run `kopra cert create-node %s %s --directory %s`"
                            .formatted(e.getMessage(), node.name(), node.name(), host, certificates.directory()));
        }
    }

    /** The node would otherwise get a new CA, which its running peers do not trust. */
    private void requireExistingAuthority(HostsFile.Node node) {
        TlsFiles issued = CertificateAuthority.getTlsFiles(root.resolve("certificates"), node.name());
        if (Files.exists(getNodeDirectory(node.name()).resolve("ca.crt")) && Files.notExists(issued.ca())) {
            throw new CommandException(
                    "IO_ERROR",
                    "%s is missing, and node %s already has a CA. Put the directory back"
                            .formatted(issued.ca(), node.name()));
        }
    }

    private void requireUnchangedAddress(HostsFile.Node node) {
        Path file = getNodeConfigFile(node);
        String address =
                Files.exists(file) ? NodeConfig.loadFile(file).network().address() : node.address();
        if (!address.equals(node.address())) {
            throw new CommandException(
                    "CLUSTER_MISMATCH",
                    "%s has the address %s; give the node at %s a new name, or change `address` in that file"
                            .formatted(file, address, node.address()));
        }
    }

    private Path getNodeConfigFile(HostsFile.Node node) {
        return getNodeDirectory(node.name()).resolve("node.yaml");
    }

    /** The copy keeps the permissions, so a key stays private. */
    private static Path copyFile(Path source, Path target) throws IOException {
        return Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING, StandardCopyOption.COPY_ATTRIBUTES);
    }
}
