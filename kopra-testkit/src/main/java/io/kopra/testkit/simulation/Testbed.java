package io.kopra.testkit.simulation;

import io.kopra.core.model.SupportedVersions;
import io.kopra.testkit.simulation.check.ProcedureVersionChecker;
import io.kopra.testkit.simulation.check.SafetyChecker;
import io.kopra.testkit.simulation.check.VersionChecker;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import io.kopra.testkit.simulation.workload.SimulatedClient;

/** A simulated cluster under the safety checks, and a client of it. Random runs and scripted tests share it. */
record Testbed(SimulatedCluster cluster, ActionRegistry registry, SafetyChecker checker, SimulatedClient client) {
    static Testbed createTestbed(ClusterSettings settings, SeededRandom random) {
        return createTestbed(settings, random, SupportedVersions.BUILD);
    }

    static Testbed createTestbed(ClusterSettings settings, SeededRandom random, SupportedVersions initialBuild) {
        SimulatedCluster cluster = new SimulatedCluster(settings, random.splitRandom(), initialBuild);
        ActionRegistry registry = new ActionRegistry(cluster::delayRunningJob);
        SafetyChecker checker = new SafetyChecker(cluster, registry);
        cluster.addProcedure(registry);
        cluster.addObserver(checker);
        cluster.addObserver(new VersionChecker(cluster));
        cluster.addObserver(new ProcedureVersionChecker(cluster::hasPermittedLoss));
        return new Testbed(cluster, registry, checker, new SimulatedClient(cluster, random.splitRandom(), checker));
    }
}
