package io.kopra.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.cli.framework.CommandException;
import io.kopra.cli.proxy.ProxyConfig;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The consecutive ports of a local cluster. The first belongs to the proxy, and reserves the range while nodes are down.
 * Then each slot has its service port, its metrics port, and a proxy port for each other site.
 *
 * @param advertisedBasePort the base of the addresses in the shard map, which never change
 * @param basePort where the processes listen; differs only if another program took the range while the cluster was
 *     stopped
 * @param isFixed the user chose the range, so the cluster never leaves it
 */
record PortPlan(int advertisedBasePort, int basePort, boolean isFixed) {
    static final String HOST = "127.0.0.1";

    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int MIN_CHOSEN_PORT = 10_000;
    private static final int MAX_CHOSEN_PORT = 32_767;

    private static final int RANGE_ALIGNMENT = 100;
    private static final int MAX_SEARCH_ATTEMPTS = 1_000;
    private static final int NODE_PORT_COUNT = 2;

    static PortPlan createFixedPlan(int basePort, Topology topology) {
        int maxBasePort = 65_536 - countPorts(topology);
        checkArgument(
                basePort >= 1 && basePort <= maxBasePort,
                "--base-port must be from 1 to %s, but is %s",
                maxBasePort,
                basePort);
        return new PortPlan(basePort, basePort, true);
    }

    static PortPlan chooseFreePlan(Topology topology) throws IOException {
        int portCount = countPorts(topology);
        // Below the ephemeral ports if there is room, so that no outgoing connection takes the port of a node that is
        // down.
        int lowerCount = (readFirstEphemeralPort() - 1 - MIN_CHOSEN_PORT - portCount) / RANGE_ALIGNMENT;
        int maxCount = (MAX_CHOSEN_PORT - MIN_CHOSEN_PORT - portCount) / RANGE_ALIGNMENT;
        int rangeCount = lowerCount > 0 ? Math.min(lowerCount, maxCount) : maxCount;
        for (int attempt = 0; attempt < MAX_SEARCH_ATTEMPTS; attempt++) {
            int basePort = MIN_CHOSEN_PORT + ThreadLocalRandom.current().nextInt(rangeCount) * RANGE_ALIGNMENT;
            PortPlan plan = new PortPlan(basePort, basePort, false);
            if (plan.findUsedPort(topology).isEmpty()) {
                return plan;
            }
        }
        throw new CommandException(
                "PORT_IN_USE",
                "No %d consecutive ports from %d to %d are free"
                        .formatted(portCount, MIN_CHOSEN_PORT, MAX_CHOSEN_PORT));
    }

    private static int readFirstEphemeralPort() throws IOException {
        // The file answers only its first read, which must therefore take the whole line.
        String range = Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst();
        return Integer.parseInt(range.split("\\s+", -1)[0]);
    }

    /** Returns this plan if its ports are free, and otherwise one that listens elsewhere. */
    PortPlan ensureFreePorts(Topology topology) throws IOException {
        OptionalInt usedPort = findUsedPort(topology);
        if (usedPort.isEmpty()) {
            return this;
        }
        if (isFixed) {
            throw new CommandException(
                    "PORT_IN_USE",
                    "Port %d is in use; the cluster needs the ports from %d to %d"
                            .formatted(usedPort.getAsInt(), basePort, basePort + countPorts(topology) - 1));
        }
        return new PortPlan(advertisedBasePort, chooseFreePlan(topology).basePort, false);
    }

    String getAdvertisedAddress(Topology topology, LocalNode node) {
        return formatAddress(advertisedBasePort + getOffset(topology, node));
    }

    String getListenAddress(Topology topology, LocalNode node) {
        return formatAddress(getServicePort(topology, node));
    }

    String getMetricsAddress(Topology topology, LocalNode node) {
        return formatAddress(getServicePort(topology, node) + 1);
    }

    /** Returns the dial addresses of a process at {@code site}: through the proxy to every other site. */
    Map<String, String> createDialAddresses(Topology topology, String site) {
        Map<String, String> dialAddresses = createDirectDialAddresses(topology);
        for (LocalNode node : topology.getSlots()) {
            if (!node.site().equals(site)) {
                dialAddresses.put(
                        getAdvertisedAddress(topology, node), formatAddress(getProxyPort(topology, site, node)));
            }
        }
        return dialAddresses;
    }

    /** Returns the dial addresses that reach every node without the proxy. */
    Map<String, String> createDirectDialAddresses(Topology topology) {
        Map<String, String> dialAddresses = new LinkedHashMap<>();
        if (basePort != advertisedBasePort) {
            topology.getSlots()
                    .forEach(node ->
                            dialAddresses.put(getAdvertisedAddress(topology, node), getListenAddress(topology, node)));
        }
        return dialAddresses;
    }

    List<ProxyConfig.Route> createRoutes(Topology topology) {
        LocalNode firstNode = topology.getSlots().getFirst();
        List<ProxyConfig.Route> routes = new ArrayList<>();
        routes.add(new ProxyConfig.Route(
                basePort, firstNode.site(), firstNode.site(), getServicePort(topology, firstNode)));
        for (LocalNode node : topology.getSlots()) {
            for (String site : getOtherSites(topology, node)) {
                routes.add(new ProxyConfig.Route(
                        getProxyPort(topology, site, node), site, node.site(), getServicePort(topology, node)));
            }
        }
        return routes;
    }

    OptionalInt findUsedPort(Topology topology) throws IOException {
        int endPort = basePort + countPorts(topology);
        for (int port = basePort; port < endPort; port++) {
            try {
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
            } catch (BindException _) {
                return OptionalInt.of(port);
            }
        }
        return OptionalInt.empty();
    }

    private int getServicePort(Topology topology, LocalNode node) {
        return basePort + getOffset(topology, node);
    }

    private int getProxyPort(Topology topology, String sourceSite, LocalNode node) {
        return getServicePort(topology, node)
                + NODE_PORT_COUNT
                + getOtherSites(topology, node).indexOf(sourceSite);
    }

    private static List<String> getOtherSites(Topology topology, LocalNode node) {
        return topology.getSiteNames().stream()
                .filter(site -> !site.equals(node.site()))
                .toList();
    }

    private static int getOffset(Topology topology, LocalNode node) {
        return 1 + node.slot() * countSlotPorts(topology);
    }

    static int countSlotPorts(Topology topology) {
        return NODE_PORT_COUNT + topology.siteCount() - 1;
    }

    private static int countPorts(Topology topology) {
        return 1 + topology.getSlots().size() * countSlotPorts(topology);
    }

    private static String formatAddress(int port) {
        return HOST + ":" + port;
    }
}
