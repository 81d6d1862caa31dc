package io.kopra.cli.scalemodel;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import io.kopra.bench.store.ModelNode.Mode;
import io.kopra.bench.store.NodeSample;
import io.kopra.bench.store.ScaleModel;
import io.kopra.cli.scalemodel.ModelEnvironment.Conditions;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.server.NodeProcess;
import io.kopra.server.NodeServer;
import io.kopra.server.config.NodeConfig;
import io.kopra.storage.groupstore.StoreStatistics;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.StringReader;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;

/**
 * Runs a node in a {@link ModelEnvironment} until standard input ends. Each input line is a {@link Request} in JSON, and gets
 * one output line: a {@link NodeSample}, or {@code null}.
 */
public final class ModelNodeMain {
    static final String NODE_NAME = "a1";

    /** RocksDB gets an eighth. It is not scaled, because the real node's roots and headers also fit its caches. */
    private static final long STORAGE_MEMORY_BYTES = 1L << 30;

    private static final Duration STALL_POLL_INTERVAL = Duration.ofMillis(1);

    /** Transaction ids expire by the wall clock, and a model day takes seconds. With the default, a run would delete almost none. */
    private static final Duration DEDUPLICATION_WINDOW = Duration.ofSeconds(2);

    /** The only argument, in JSON. */
    record Launch(String dataDirectory, String address, ScaleModel model, Mode mode, Conditions conditions) {}

    record Request(Conditions conditions, boolean includesSample) {}

    private ModelNodeMain() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Gson gson = new Gson();
        Launch launch = gson.fromJson(arguments[0], Launch.class);
        ModelEnvironment environment = new ModelEnvironment(launch.model(), launch.mode(), launch.conditions());
        NodeConfig config = NodeConfig.newBuilder(NODE_NAME, launch.address(), Path.of(launch.dataDirectory()))
                .setStorageMemoryBytes(STORAGE_MEMORY_BYTES)
                .setTiming(createTiming())
                .build();
        NodeProcess.configureLibraries();
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> NodeProcess.haltProcess(failure));
        try (NodeServer server = NodeServer.start(config, environment, NodeProcess::haltProcess)) {
            BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
            for (String line = input.readLine(); line != null; line = input.readLine()) {
                Request request = gson.fromJson(line, Request.class);
                environment.setConditions(request.conditions());
                while (readStatistics(server).isWriteStalled()) {
                    Thread.sleep(STALL_POLL_INTERVAL);
                }
                System.out.println(gson.toJson(request.includesSample() ? readSample(server, environment) : null));
            }
        }
        System.exit(0);
    }

    private static Timing createTiming() {
        Timing defaults = Timing.DEFAULT;
        return new Timing(
                defaults.leaseDuration(),
                defaults.maxClockDrift(),
                defaults.procedureTimeout(),
                defaults.promotionDelay(),
                defaults.replacementDelay(),
                DEDUPLICATION_WINDOW,
                defaults.scrubInterval());
    }

    private static StoreStatistics readStatistics(NodeServer server) {
        return server.readStorageStatistics().orElseThrow().store();
    }

    /** The CPU time excludes the calling thread, which a real node does not have. */
    private static NodeSample readSample(NodeServer server, ModelEnvironment environment) throws IOException {
        StoreStatistics statistics = readStatistics(server);
        long cpuNanos =
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos()
                        - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        return new NodeSample(
                environment.readPageIo(),
                readIndexWrittenBytes(),
                cpuNanos,
                statistics.tableFileBytes(),
                statistics.pendingCompactionBytes());
    }

    /** RocksDB writes its tables from native threads, whose counters Linux keeps. */
    private static long readIndexWrittenBytes() throws IOException {
        long byteCount = 0;
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (isIndexThread(thread)) {
                    Properties counters = new Properties();
                    counters.load(new StringReader(Files.readString(thread.resolve("io"))));
                    byteCount += Long.parseLong(counters.getProperty("wchar"));
                }
            }
        }
        return byteCount;
    }

    private static boolean isIndexThread(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).startsWith("rocksdb:");
        } catch (IOException e) {
            return false; // The thread has ended, and RocksDB's threads never end.
        }
    }
}
