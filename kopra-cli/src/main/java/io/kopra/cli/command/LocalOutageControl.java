package io.kopra.cli.command;

import io.kopra.bench.NodeFault;
import io.kopra.bench.OutageControl;
import io.kopra.cli.cluster.LocalCluster;
import io.kopra.cli.cluster.ProcessThrottle;
import io.kopra.cli.framework.Terminal;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Injects the fault of the {@code outage} workload into a local cluster. Closing it ends the current fault. */
final class LocalOutageControl implements OutageControl, AutoCloseable {
    private final LocalCluster cluster;
    private final Terminal terminal;
    private volatile @Nullable Repair pendingRepair;

    private interface ClusterAction {
        void run() throws IOException, InterruptedException;
    }

    private record Repair(String progressMessage, ClusterAction action) {}

    LocalOutageControl(LocalCluster cluster, Terminal terminal) {
        this.cluster = cluster;
        this.terminal = terminal;
    }

    @Override
    public void cutSite(String siteName) throws IOException, InterruptedException {
        pendingRepair = new Repair("Site %s is connected again".formatted(siteName), cluster::healPartition);
        cluster.isolateSite(siteName);
        printEvent("Site %s is cut off".formatted(siteName));
    }

    @Override
    public void failNode(String nodeName, NodeFault fault) throws IOException, InterruptedException {
        long pid = cluster.findPid(nodeName).orElseThrow(() -> new IOException("Node " + nodeName + " is not running"));
        List<String> targets = List.of(nodeName);
        String repairMessage = "The fault of node %s has ended".formatted(nodeName);
        switch (fault) {
            case KILL -> {
                pendingRepair = new Repair(repairMessage, () -> cluster.restartNodes(targets));
                cluster.killNodes(targets);
            }
            case PAUSE -> {
                pendingRepair = new Repair(repairMessage, () -> cluster.resumeNodes(targets));
                cluster.pauseNodes(targets);
            }
            case THROTTLE ->
                pendingRepair = new Repair(repairMessage, ProcessThrottle.startThrottle(pid)::stopThrottle);
        }
        printEvent("Node %s has the fault `%s`".formatted(nodeName, fault));
    }

    @Override
    public void endFault() throws IOException {
        Repair repair = pendingRepair;
        if (repair == null) {
            return;
        }
        try {
            repair.action().run();
        } catch (InterruptedException e) {
            throw new InterruptedIOException("Interrupted while ending the fault of the outage");
        }
        pendingRepair = null;
        printEvent(repair.progressMessage());
    }

    @Override
    public void close() throws IOException {
        endFault();
    }

    private void printEvent(String message) {
        terminal.printProgress("--- " + message + " ---");
    }
}
