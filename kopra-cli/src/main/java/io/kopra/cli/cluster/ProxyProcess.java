package io.kopra.cli.cluster;

import io.kopra.cli.framework.Json;
import io.kopra.cli.proxy.ProxyConfig;
import io.kopra.cli.proxy.ProxyFiles;
import io.kopra.cli.proxy.ProxyMain;
import io.kopra.server.launch.JvmOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Controls the WAN proxy of a local cluster. The caller holds the cluster's lock. */
record ProxyProcess(ClusterDirectory directory) {
    private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
    private static final String NAME = "proxy";

    /** The heap holds only the queues' nodes, and a small young generation keeps its pauses near a millisecond. */
    private static final List<String> JAVA_OPTIONS = List.of(
            "-XX:+UseSerialGC",
            "-Xmx512m",
            "-Xms64m",
            "-Xmn16m",
            "-XX:MaxDirectMemorySize=8g",
            "-XX:-UsePerfData",
            "-XX:+ExitOnOutOfMemoryError",
            "-Dio.netty.leakDetection.level=disabled");

    ManagedProcess getProcess() {
        return directory.getProcess(NAME);
    }

    /** Returns once the proxy enforces {@code state}. Starts the proxy if it is not running. */
    void applyState(ClusterState state) throws IOException, InterruptedException {
        ProxyFiles files = directory.getProxyFiles();
        long version = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        Json.writeFile(
                files.getConfigFile(),
                new ProxyConfig(
                        version,
                        state.ports().createRoutes(state.topology()),
                        state.conditions().createLinks()));
        ManagedProcess process = getProcess();
        if (!process.isAlive()) {
            List<String> options = new ArrayList<>(JvmOptions.LIBRARY);
            options.addAll(JAVA_OPTIONS);
            process.startProcess(ManagedProcess.createJavaCommand(
                    options, ProxyMain.class.getName(), files.directory().toString()));
        }
        long deadlineNanos = System.nanoTime() + APPLY_TIMEOUT.toNanos();
        while (files.readAppliedVersion() != version) {
            process.requireAlive();
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("The proxy has not applied %s after %d s"
                        .formatted(files.getConfigFile(), APPLY_TIMEOUT.toSeconds()));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
