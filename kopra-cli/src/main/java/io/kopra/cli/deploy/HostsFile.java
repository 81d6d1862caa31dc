package io.kopra.cli.deploy;

import io.kopra.client.config.YamlNode;
import io.kopra.server.security.CertificateAuthority;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** The nodes of a deployment; deploy/hosts.yaml is an example. */
public record HostsFile(List<Node> nodes, Path dataDirectory) {
    private static final Path DEFAULT_DATA_DIRECTORY = Path.of("/var/lib/kopra");

    /** A node's name becomes a file name. */
    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

    public record Node(String name, String site, String address) {}

    public static HostsFile loadFile(Path file) {
        YamlNode root = YamlNode.loadFile(file).checkKeys("sites", "data_directory");
        Map<String, YamlNode> sites = root.getChild("sites").asMap();
        if (!List.of(1, 3, 5).contains(sites.size())) {
            throw root.getChild("sites").createException("expected 1, 3 or 5 sites, found " + sites.size());
        }
        List<Node> nodes = new ArrayList<>();
        Set<String> names = new HashSet<>(Set.of(CertificateAuthority.AUTHORITY_NAME, CertificateDirectory.ADMIN_NAME));
        Set<String> addresses = new HashSet<>();
        sites.forEach((site, siteNodes) -> {
            if (siteNodes.asMap().isEmpty()) {
                throw siteNodes.createException("expected at least one node");
            }
            siteNodes.asMap().forEach((name, address) -> {
                if (!NAME_PATTERN.matcher(name).matches()) {
                    throw address.createException("a node's name must match " + NAME_PATTERN);
                }
                if (!names.add(name)) {
                    throw address.createException("the name is reserved, or belongs to another node");
                }
                if (!addresses.add(address.asAddress())) {
                    throw address.createException("the address belongs to another node");
                }
                nodes.add(new Node(name, site, address.asAddress()));
            });
        });
        return new HostsFile(
                nodes, root.findChild("data_directory").map(YamlNode::asPath).orElse(DEFAULT_DATA_DIRECTORY));
    }
}
