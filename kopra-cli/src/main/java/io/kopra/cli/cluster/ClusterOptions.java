package io.kopra.cli.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options of {@link LocalCluster#startCluster}, as a picocli mixin. A program may also assign the fields. Null means
 * the existing cluster's value, or the default for a new cluster.
 */
public final class ClusterOptions {
    @Option(names = "--sites", paramLabel = "N", description = "1, 3 or 5. Default: 5.")
    public @Nullable Integer siteCount;

    @Option(names = "--nodes-per-site", paramLabel = "N", description = "Default: 1.")
    public @Nullable Integer nodesPerSite;

    @Option(
            names = "--members-per-node",
            paramLabel = "N",
            description =
                    "Processes of each node. Default: 1, or with 16 or more cores one for every three of a node's share.")
    public @Nullable Integer membersPerNode;

    /** Whether a new cluster's default for {@link #membersPerNode} follows the machine. Otherwise it is 1. */
    public boolean fillsMachine;

    @Option(
            names = "--witness-only",
            paramLabel = "SITE",
            split = ",",
            description = "Sites that vote but hold no rows. Default: none.")
    public @Nullable List<String> witnessOnlySites;

    @Option(names = "--shards", paramLabel = "N", description = "Default: 4096.")
    public @Nullable Integer shardCount;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of the cluster's consecutive ports. Default: a free range.")
    public @Nullable Integer basePort;

    @Option(
            names = "--round-trip",
            paramLabel = "MS",
            description = "One round trip for all pairs of sites. Default: 30 to 90, by pair.")
    public @Nullable Double uniformRoundTripMillis;

    @Option(
            names = "--round-trips",
            paramLabel = "a-b=MS",
            split = ",",
            description = "Round trips of single pairs of sites, such as a-b=20,d-e=150.")
    public Map<String, Double> roundTripMillis = Map.of();

    @Option(
            names = "--bandwidth",
            paramLabel = "MB_PER_SECOND",
            description = "Limit of each direction between two sites. Default: 0, which is unlimited.")
    public @Nullable Double megabytesPerSecond;

    @Option(
            names = "--node-memory",
            paramLabel = "MIB",
            description = "Memory of each node, heap and caches together. Default: 0, which is an equal share of half"
                    + " of the machine, at most 6144.")
    public @Nullable Integer nodeMemoryMib;

    @Option(
            names = "--procedure-jar",
            paramLabel = "FILE",
            description = "A jar of procedures for every node. Repeatable. Default: none.")
    public @Nullable List<Path> procedureJars;

    @Option(
            names = "--trust-local-clocks",
            negatable = true,
            description = "Let clients on this machine read locally, as remote clients do. For benchmarks and tests:"
                    + " reads can be stale if the clocks of a node and its client stop together. Default: off.")
    public @Nullable Boolean trustsLocalClocks;

    /** JVM options for the nodes, after the defaults. */
    public @Nullable List<String> javaOptions;
}
