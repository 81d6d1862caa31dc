package io.kopra.testkit.simulation.cluster;

import java.util.List;

/** Clusters for the tests of the checks. */
public final class TestClusters {
    private TestClusters() {}

    /** Returns three sites of one machine each, with two shards. No process is started. */
    public static SimulatedCluster createCluster() {
        SeededRandom random = new SeededRandom(1);
        ClusterSettings drawn = ClusterSettings.drawSettings(random);
        return new SimulatedCluster(
                new ClusterSettings(
                        new ClusterSettings.Topology(List.of(1, 1, 1), 0, 2),
                        drawn.timing(),
                        drawn.capacity(),
                        drawn.readPolicy(),
                        drawn.wal(),
                        drawn.latency()),
                random);
    }
}
