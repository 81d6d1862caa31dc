package io.kopra.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.server.launch.NodeJvm;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/** All that a later CLI call needs to know of a local cluster; the content of {@code cluster.json}. */
record ClusterState(Topology topology, PortPlan ports, Conditions conditions, Resources resources) {
    /** What each node runs with. A {@code nodeMemoryMib} of 0 is a share of the machine. */
    record Resources(
            int nodeMemoryMib, List<String> javaOptions, List<String> procedureJars, boolean trustsLocalClocks) {
        private static final int MIN_NODE_MEMORY_MIB = 384;

        Resources withOptions(ClusterOptions options, int membersPerNode) {
            int memoryMib = Objects.requireNonNullElse(options.nodeMemoryMib, nodeMemoryMib);
            checkArgument(
                    memoryMib == 0 || memoryMib >= MIN_NODE_MEMORY_MIB * membersPerNode,
                    "--node-memory must be 0 or at least %s, but is %s",
                    MIN_NODE_MEMORY_MIB * membersPerNode,
                    memoryMib);
            List<String> jars = options.procedureJars == null
                    ? procedureJars
                    : options.procedureJars.stream()
                            .map(jar -> jar.toAbsolutePath().normalize().toString())
                            .toList();
            return new Resources(
                    memoryMib,
                    Objects.requireNonNullElse(options.javaOptions, javaOptions),
                    jars,
                    Objects.requireNonNullElse(options.trustsLocalClocks, trustsLocalClocks));
        }
    }

    static ClusterState createState(ClusterOptions options) throws IOException {
        Topology topology = Topology.createTopology(options);
        PortPlan ports = options.basePort == null
                ? PortPlan.chooseFreePlan(topology)
                : PortPlan.createFixedPlan(options.basePort, topology);
        return new ClusterState(topology, ports, Conditions.DEFAULT, new Resources(0, List.of(), List.of(), false))
                .withOptions(options);
    }

    ClusterState withOptions(ClusterOptions options) {
        topology.requireCompatibleOptions(options);
        Topology.requireSameValue("--base-port", options.basePort, ports.basePort());
        return new ClusterState(
                topology,
                ports,
                conditions.withOptions(options),
                resources.withOptions(options, topology.membersPerNode()));
    }

    ClusterState withTopology(Topology newTopology) {
        return new ClusterState(newTopology, ports, conditions, resources);
    }

    ClusterState withPorts(PortPlan newPorts) {
        return new ClusterState(topology, newPorts, conditions, resources);
    }

    ClusterState withConditions(Conditions newConditions) {
        return new ClusterState(topology, ports, newConditions, resources);
    }

    String getAddress(LocalNode node) {
        return ports.getAdvertisedAddress(topology, node);
    }

    NodeJvm computeNodeJvm() {
        NodeJvm share = NodeJvm.computeForSharedMachine(topology.getNodes().size());
        return resources.nodeMemoryMib() == 0
                ? share
                : new NodeJvm(
                        ((long) resources.nodeMemoryMib() << 20) / topology.membersPerNode(),
                        share.processorCount(),
                        share.sharesProcessor());
    }
}
