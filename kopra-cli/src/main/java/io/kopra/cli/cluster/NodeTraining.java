package io.kopra.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The training run of {@link AotCache#NODES}: one node of five records mail traffic through three site outages. The JIT
 * compiler leaves out the branches that a method's profile has never taken, so without these profiles a node discards its
 * hottest code at its first outage.
 */
final class NodeTraining {
    private static final String RECORDING_NODE_NAME = "b1";

    /** The recording node takes over from the first site, is in the second, and is far from the third. */
    private static final List<String> OUTAGE_SITES = List.of("a", "b", "d");

    private static final String OUTAGE_COMMAND =
            "bench outage --rate 2000 --groups 4000 --warmup 5 --duration 36 --outage-site ";
    private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(5);

    private NodeTraining() {}

    /** Returns the log of the node that had {@code recordingOptions}. */
    static String runTraining(Path directory, List<String> recordingOptions) throws IOException, InterruptedException {
        ClusterOptions options = new ClusterOptions();
        options.trustsLocalClocks = true;
        options.nodeMemoryMib = 512;
        // Five optimizing compilers would saturate a small machine.
        options.javaOptions = List.of("-XX:TieredStopAtLevel=1");
        try (OwnedCluster owner = OwnedCluster.startCluster(directory.resolve("cluster"), options)) {
            LocalCluster cluster = owner.getCluster();
            cluster.killNodes(List.of(RECORDING_NODE_NAME));
            options.javaOptions = recordingOptions;
            cluster.startCluster(options);
            var _ = CommandTraining.runCommands(
                    cluster,
                    List.of(),
                    OUTAGE_SITES.stream().map(site -> OUTAGE_COMMAND + site).toList());
            // The JVM writes the cache as it exits.
            cluster.stopCluster(EXIT_TIMEOUT);
            return Files.readString(cluster.getLogFile(RECORDING_NODE_NAME));
        }
    }
}
