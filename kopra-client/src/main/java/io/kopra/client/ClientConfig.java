package io.kopra.client;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.kopra.client.config.Addresses;
import io.kopra.client.config.ConfigException;
import io.kopra.client.config.TlsFiles;
import io.kopra.client.config.YamlNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a client reaches a cluster.
 *
 * @param site the site where the client runs; a key of {@code seeds}
 * @param seeds addresses of some nodes, by site; the client learns the others from them
 * @param tls null for plaintext, which the file states as {@code insecure: true}
 * @param dialAddresses by client site, the address to connect to instead of a node's own, for NAT and proxies
 */
public record ClientConfig(
        String site,
        Map<String, List<String>> seeds,
        @Nullable TlsFiles tls,
        Map<String, Map<String, String>> dialAddresses) {

    public ClientConfig {
        seeds = ImmutableMap.copyOf(Maps.transformValues(seeds, List::copyOf));
        dialAddresses = ImmutableMap.copyOf(Maps.transformValues(dialAddresses, ImmutableMap::copyOf));
        if (seeds.getOrDefault(site, List.of()).isEmpty()) {
            throw new ConfigException(describeUnknownSite(site, seeds));
        }
        seeds.values().forEach(addresses -> addresses.forEach(Addresses::parseAddress));
        dialAddresses.values().forEach(addresses -> addresses.values().forEach(Addresses::parseAddress));
    }

    /** Throws {@link ConfigException} if the file is unreadable or invalid. */
    public static ClientConfig loadFile(Path file) {
        YamlNode root = YamlNode.loadFile(file).checkKeys("site", "seeds", "tls", "insecure", "dial_addresses");
        Map<String, List<String>> seeds = new LinkedHashMap<>();
        root.getChild("seeds").asMap().forEach((site, addresses) -> {
            if (addresses.asList().isEmpty()) {
                throw addresses.createException("expected at least one address");
            }
            seeds.put(site, addresses.asList().stream().map(YamlNode::asAddress).toList());
        });
        Map<String, Map<String, String>> dialAddresses = new LinkedHashMap<>();
        root.findChild("dial_addresses").map(YamlNode::asMap).orElse(Map.of()).forEach((site, addresses) -> {
            Map<String, String> targets = new LinkedHashMap<>();
            addresses
                    .asMap()
                    .forEach((address, target) -> targets.put(target.checkAddress(address), target.asAddress()));
            dialAddresses.put(checkSite(site, addresses, seeds), targets);
        });
        YamlNode site = root.getChild("site");
        return new ClientConfig(
                checkSite(site.asString(), site, seeds), seeds, TlsFiles.parseSecurity(root), dialAddresses);
    }

    public void writeFile(Path file) throws IOException {
        Map<String, Object> values = new LinkedHashMap<>();
        values.put("site", site);
        values.put("seeds", seeds);
        values.putAll(TlsFiles.formatSecurity(file, tls));
        if (!dialAddresses.isEmpty()) {
            values.put("dial_addresses", dialAddresses);
        }
        YamlNode.writeFile(file, values);
    }

    public ClientConfig withSite(String newSite) {
        return new ClientConfig(newSite, seeds, tls, dialAddresses);
    }

    /** Returns the address that this client connects to in order to reach the node at {@code nodeAddress}. */
    public String getDialAddress(String nodeAddress) {
        return dialAddresses.getOrDefault(site, Map.of()).getOrDefault(nodeAddress, nodeAddress);
    }

    private static String checkSite(String site, YamlNode location, Map<String, List<String>> seeds) {
        if (!seeds.containsKey(site)) {
            throw location.createException(describeUnknownSite(site, seeds));
        }
        return site;
    }

    private static String describeUnknownSite(String site, Map<String, List<String>> seeds) {
        return "site '" + site + "' has no seeds; the configured sites are " + seeds.keySet();
    }
}
