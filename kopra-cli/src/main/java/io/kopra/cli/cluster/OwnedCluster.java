package io.kopra.cli.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A local cluster whose processes end with its owner, even if the owner is killed or a node is paused. A watchdog shell
 * reads a pipe from the owner, and kills the cluster when the kernel closes that pipe.
 */
public final class OwnedCluster implements AutoCloseable {
    private final LocalCluster cluster;
    private final Process watchdog;

    private OwnedCluster(LocalCluster cluster, Process watchdog) {
        this.cluster = cluster;
        this.watchdog = watchdog;
    }

    /** As {@link LocalCluster#startCluster}. */
    public static OwnedCluster startCluster(Path directory, ClusterOptions options)
            throws IOException, InterruptedException {
        LocalCluster cluster = new LocalCluster(directory);
        List<String> command = new ArrayList<>(List.of("setsid", "sh", "-c", "read -r line; exec \"$@\"", "watchdog"));
        command.addAll(ManagedProcess.createJavaCommand(
                List.of(), OwnedCluster.class.getName(), cluster.getDirectory().toString()));
        Process watchdog = new ProcessBuilder(command)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
        try {
            cluster.startCluster(options);
        } catch (IOException | InterruptedException | RuntimeException e) {
            watchdog.destroyForcibly();
            throw e;
        }
        return new OwnedCluster(cluster, watchdog);
    }

    /** The watchdog's action. The argument is the cluster's directory. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        new LocalCluster(Path.of(arguments[0])).killCluster();
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    /** Kills the cluster's processes, also on an interrupted thread. The directory stays. */
    @Override
    public void close() throws IOException {
        boolean wasInterrupted = Thread.interrupted();
        try {
            cluster.killCluster();
            watchdog.destroyForcibly();
        } catch (InterruptedException _) {
            wasInterrupted = true;
            watchdog.getOutputStream().close();
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
