package io.kopra.cli.scalemodel;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.gson.Gson;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.bench.store.ModelNode;
import io.kopra.bench.store.NodeSample;
import io.kopra.bench.store.ScaleModel;
import io.kopra.bench.store.StoreBench;
import io.kopra.cli.framework.Json;
import io.kopra.cli.scalemodel.ModelEnvironment.Conditions;
import io.kopra.client.AdminClient;
import io.kopra.core.membership.ShardMaps;
import io.kopra.server.MappedSyncWatermark;
import io.kopra.server.launch.NodeJvm;
import io.kopra.storage.groupstore.GroupStoreSettings;
import java.io.Closeable;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs {@link ModelNodeMain} as a child process, so that its CPU time excludes the load generator. */
public final class ModelNodeProcess implements ModelNode, Closeable {
    private static final Gson GSON = new Gson();
    private static final String STATE_FILE_NAME = "model.json";
    private static final long PROCESS_MEMORY_BYTES = 3L << 30;
    private static final int SHARD_COUNT = 128;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** The content of {@value #STATE_FILE_NAME}, which exists once the load is complete. */
    private record SavedState(ScaleModel model, int port, long ageMillis) {}

    private final Path directory;
    private final ScaleModel model;
    private final int port;
    private boolean isLoaded;
    private Duration age;
    private DiskDelay delay = DiskDelay.NONE;
    private @Nullable Process process;

    /**
     * Starts no process yet.
     *
     * @param directory is missing or empty, or holds {@code model} from an earlier run
     * @param newPort applies to a new model; the shard map of an existing one has its port
     */
    public ModelNodeProcess(Path directory, ScaleModel model, int newPort) throws IOException {
        checkArgument(newPort >= 1 && newPort <= 65_535, "--port must be from 1 to 65535, but is %s", newPort);
        this.directory = Files.createDirectories(directory);
        this.model = model;
        isLoaded = Files.exists(directory.resolve(STATE_FILE_NAME));
        checkArgument(
                isLoaded || MoreFiles.listFiles(directory).isEmpty(),
                "%s is not empty, and has no %s of a completely loaded model: use an empty directory",
                directory,
                STATE_FILE_NAME);
        SavedState state = isLoaded
                ? Json.readFile(directory.resolve(STATE_FILE_NAME), SavedState.class)
                : new SavedState(model, newPort, 0);
        checkArgument(
                model.equals(state.model()),
                "%s holds %s, but the options describe %s",
                directory,
                state.model(),
                model);
        port = state.port();
        age = Duration.ofMillis(state.ageMillis());
    }

    @Override
    public String getAddress() {
        return "127.0.0.1:" + port;
    }

    @Override
    public boolean isLoaded() {
        return isLoaded;
    }

    @Override
    public void restartNode(Mode mode) throws IOException {
        isLoaded |= mode != Mode.LOADING;
        close();
        process = new ProcessBuilder(createCommand(mode))
                .redirectError(ProcessBuilder.Redirect.appendTo(getLogFile()))
                .start();
        sendRequest(false);
        if (!isLoaded) {
            initializeCluster();
        }
    }

    @Override
    public Duration getErasurePeriod() {
        return GroupStoreSettings.DEFAULT_ERASURE_PERIOD;
    }

    @Override
    public Duration getAge() {
        return age;
    }

    @Override
    public void advanceClock(Duration modelTime) throws IOException {
        age = age.plus(modelTime);
        sendRequest(false);
    }

    @Override
    public void setDiskDelay(DiskDelay delay) throws IOException {
        this.delay = delay;
        sendRequest(false);
    }

    @Override
    public NodeSample readSample() throws IOException {
        saveState(); // A killed run then loses at most one window of its age.
        return GSON.fromJson(sendRequest(true), NodeSample.class);
    }

    /** A file that the node deletes meanwhile has size 0. */
    @Override
    public Map<String, Long> listFileSizes() throws IOException {
        return MoreFiles.listFiles(getDataDirectory().resolve("data/pages")).stream()
                .map(Path::toFile)
                .collect(Collectors.toMap(File::getName, File::length));
    }

    /** Stops the node, and saves its age. */
    @Override
    public void close() throws IOException {
        Process stopped = process;
        if (stopped == null) {
            return;
        }
        process = null;
        stopped.getOutputStream().close();
        int exitStatus = stopped.onExit().join().exitValue();
        saveState();
        // Otherwise a second copy of this directory would count as a rollback of the first, and would not start.
        MappedSyncWatermark.deleteWatermark(getDataDirectory());
        if (exitStatus != 0) {
            throw new IOException("The node exited with status %d: see %s".formatted(exitStatus, getLogFile()));
        }
    }

    private void saveState() throws IOException {
        if (isLoaded) {
            Json.writeFile(directory.resolve(STATE_FILE_NAME), new SavedState(model, port, age.toMillis()));
        }
    }

    private List<String> createCommand(Mode mode) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        // A node's default class path lacks kopra-bench. Standard output carries the responses, so the JVM must not log
        // there.
        command.addAll(new NodeJvm(PROCESS_MEMORY_BYTES, Runtime.getRuntime().availableProcessors(), false)
                .createOptions(List.of(
                        "--class-path=" + System.getProperty("java.class.path"),
                        "-Xlog:disable",
                        "-Xlog:all=warning:stderr")));
        command.add(ModelNodeMain.class.getName());
        command.add(GSON.toJson(
                new ModelNodeMain.Launch(getDataDirectory().toString(), getAddress(), model, mode, getConditions())));
        return command;
    }

    private void initializeCluster() {
        ShardMap shardMap = ShardMaps.createShardMap(
                "scale-model",
                List.of(Site.newBuilder().setName(SITE_NAME).build()),
                List.of(Member.newBuilder()
                        .setNodeName(ModelNodeMain.NODE_NAME)
                        .setAddress(getAddress())
                        .build()),
                SHARD_COUNT);
        try (AdminClient admin = new AdminClient(StoreBench.createClientConfig(this))) {
            admin.initializeNode(getAddress(), shardMap, TIMEOUT).join();
        }
    }

    private String sendRequest(boolean includesSample) throws IOException {
        Process node = Objects.requireNonNull(process, "The node is not started");
        try {
            node.outputWriter(UTF_8)
                    .append(GSON.toJson(new ModelNodeMain.Request(getConditions(), includesSample)))
                    .append('\n')
                    .flush();
            String response = node.inputReader(UTF_8).readLine();
            if (response == null) {
                throw new EOFException();
            }
            return response;
        } catch (IOException e) {
            throw new IOException("The node has exited: see " + getLogFile(), e);
        }
    }

    private Conditions getConditions() {
        return new Conditions(age.toMillis(), delay);
    }

    private Path getDataDirectory() {
        return directory.resolve(ModelNodeMain.NODE_NAME);
    }

    private File getLogFile() {
        return directory.resolve("node.log").toFile();
    }
}
