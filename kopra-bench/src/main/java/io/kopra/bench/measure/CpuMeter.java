package io.kopra.bench.measure;

import io.kopra.api.proto.NodeStatus;
import io.kopra.bench.report.CpuUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Derives the servers' CPU time in any interval from periodic statuses. Thread-safe. */
public final class CpuMeter {
    private final Map<String, NodeSamples> nodes = new TreeMap<>();

    /** Adds a node that should answer, so that it is reported even if it never does. */
    public synchronized void expectNode(String nodeName) {
        nodes.putIfAbsent(nodeName, new NodeSamples());
    }

    /** Adds a status that was taken at {@code sampleNanos}, and returns the node's cores since the previous one. */
    public synchronized double addSample(NodeStatus status, long sampleNanos) {
        return nodes.computeIfAbsent(status.getNodeName(), _ -> new NodeSamples())
                .addSample(status, sampleNanos);
    }

    public synchronized CpuUsage computeUsage(long startNanos, long endNanos, double generatorCores) {
        Map<String, Double> nodeCores = new TreeMap<>();
        List<String> incompleteNodes = new ArrayList<>();
        nodes.forEach((name, samples) -> {
            double cpuNanos = samples.interpolateCpuNanos(endNanos) - samples.interpolateCpuNanos(startNanos);
            nodeCores.put(name, cpuNanos / Math.max(1, endNanos - startNanos));
            if (!samples.coversInterval(startNanos, endNanos)) {
                incompleteNodes.add(name);
            }
        });
        double serverCores =
                nodeCores.values().stream().mapToDouble(Double::doubleValue).sum();
        return new CpuUsage(
                serverCores * (endNanos - startNanos) / 1e9, serverCores, nodeCores, incompleteNodes, generatorCores);
    }

    private static final class NodeSamples {
        /** By sample time, the CPU time of all the node's processes so far. */
        private final NavigableMap<Long, Long> totalsNanos = new TreeMap<>();

        private NodeStatus previousStatus = NodeStatus.getDefaultInstance();
        /** By the time of the last sample before a restart, the time of the first after it. */
        private final Map<Long, Long> restarts = new TreeMap<>();

        double addSample(NodeStatus status, long sampleNanos) {
            Map.Entry<Long, Long> previous = totalsNanos.lastEntry();
            // The incarnation cannot tell, because it also changes while one process starts.
            boolean hasRestarted = status.getCpuTimeNanos() < previousStatus.getCpuTimeNanos();
            long deltaNanos = status.getCpuTimeNanos() - (hasRestarted ? 0 : previousStatus.getCpuTimeNanos());
            previousStatus = status;
            if (previous == null) {
                totalsNanos.put(sampleNanos, deltaNanos);
                return 0;
            }
            if (hasRestarted) {
                restarts.put(previous.getKey(), sampleNanos);
            }
            totalsNanos.put(sampleNanos, previous.getValue() + deltaNanos);
            return (double) deltaNanos / (sampleNanos - previous.getKey());
        }

        double interpolateCpuNanos(long timeNanos) {
            Map.Entry<Long, Long> before = totalsNanos.floorEntry(timeNanos);
            Map.Entry<Long, Long> after = totalsNanos.higherEntry(timeNanos);
            if (before == null) {
                return after == null ? 0 : after.getValue();
            }
            if (after == null) {
                return before.getValue();
            }
            double fraction = (double) (timeNanos - before.getKey()) / (after.getKey() - before.getKey());
            return before.getValue() + fraction * (after.getValue() - before.getValue());
        }

        boolean coversInterval(long startNanos, long endNanos) {
            return totalsNanos.floorKey(startNanos) != null
                    && totalsNanos.ceilingKey(endNanos) != null
                    && restarts.entrySet().stream()
                            .noneMatch(restart -> restart.getKey() < endNanos && restart.getValue() > startNanos);
        }
    }
}
