package io.kopra.bench.report;

import java.util.List;
import java.util.Map;

/**
 * The CPU use during the measured time.
 *
 * @param serverCoreSeconds of all server processes
 * @param nodeCores the average of each node
 * @param incompleteNodes nodes that restarted, or gave no status at the start or the end. Each counts only with the
 *     time between the statuses that it gave.
 * @param generatorCores the average of the generator processes, which no other figure includes
 */
public record CpuUsage(
        double serverCoreSeconds,
        double serverCores,
        Map<String, Double> nodeCores,
        List<String> incompleteNodes,
        double generatorCores) {}
