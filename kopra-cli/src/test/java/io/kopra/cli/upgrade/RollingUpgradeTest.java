package io.kopra.cli.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.gson.JsonObject;
import io.kopra.cli.Cli;
import io.kopra.cli.cluster.ClusterOptions;
import io.kopra.cli.cluster.LocalCluster;
import io.kopra.cli.cluster.OwnedCluster;
import io.kopra.cli.cluster.TestClusters;
import io.kopra.core.model.SupportedVersions;
import io.kopra.testkit.history.HistoryFile;
import io.kopra.testkit.history.check.HistoryChecker;
import io.kopra.testkit.history.record.Groups;
import io.kopra.testkit.history.record.Recorder;
import io.kopra.testkit.history.record.Tasks;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The quick form of {@code src/test/scripts/rolling-upgrade.sh}. The builds differ only in the resource with their highest cluster
 * version, which a node reads from the start of its class path.
 */
@Tag("multi-process")
class RollingUpgradeTest {
    private static final int NEW_VERSION = SupportedVersions.BUILD.highest();
    private static final int OLD_VERSION = NEW_VERSION - 1;
    private static final int OPERATIONS_PER_SECOND = 40;

    @TempDir
    Path directory;

    private LocalCluster cluster;
    private Cli cli;

    @Test
    @Timeout(300)
    void upgradesRollsBackAndFinalizesUnderLoad() throws Exception {
        selectBuild(OLD_VERSION);
        ClusterOptions options = TestClusters.createOptions(3);
        options.shardCount = 64;
        options.uniformRoundTripMillis = 10.0;
        options.javaOptions = List.of(
                "-XX:TieredStopAtLevel=1",
                "-cp",
                directory.resolve("build") + File.pathSeparator + System.getProperty("java.class.path"));
        Path historyFile = directory.resolve("history");
        try (OwnedCluster owner = OwnedCluster.startCluster(directory.resolve("cluster"), options)) {
            cluster = owner.getCluster();
            cli = Cli.createWithArguments("--config", cluster.getClientConfigFile());
            AtomicBoolean isUpgrading = new AtomicBoolean(true);
            CountDownLatch firstMailRun = new CountDownLatch(1);
            List<Cli.Output> mailRuns = new ArrayList<>();
            try (HistoryFile history = new HistoryFile(historyFile, 1);
                    Recorder recorder = new Recorder(cluster.loadClientConfig("a"), cluster.getSiteNames(), history);
                    Tasks load = new Tasks()) {
                load.startTask(() -> recorder.runWorkload(_ -> isUpgrading.get(), OPERATIONS_PER_SECOND, _ -> {}));
                load.startTask(() -> {
                    while (isUpgrading.get()) {
                        mailRuns.add(runMail(mailRuns.size()));
                        firstMailRun.countDown();
                    }
                });
                firstMailRun.await();
                rollUpgrade();
                isUpgrading.set(false);
                load.awaitTasks();
                recorder.finishHistory(Duration.ofMinutes(1), Groups.GROUP_COUNT);
            }
            assertThat(mailRuns).hasSizeGreaterThan(1).allSatisfy(output -> {
                JsonObject result = output.requireSuccess();
                assertThat(result.get("failed_count").getAsLong()).isZero();
                assertThat(result.get("is_verified").getAsBoolean()).isTrue();
            });
        }
        assertThat(HistoryChecker.checkFiles(List.of(historyFile)).violations()).isEmpty();
    }

    private void rollUpgrade() throws IOException, InterruptedException {
        installBuild(NEW_VERSION, "a1");
        installBuild(NEW_VERSION, "b1");
        cli.runJson("upgrade", "finalize").requireError(1, "INVALID_REQUEST", "[c1] do not support");
        installBuild(OLD_VERSION, "a1");
        assertUntouchedByBuild(NEW_VERSION + 1, "a1", "needs at least version " + NEW_VERSION);
        installBuild(NEW_VERSION, "a1");
        assertThat(getClusterVersion(cli.runJson("upgrade", "status"))).isEqualTo(OLD_VERSION);

        cluster.stopNodes(List.of("c1"));
        assertThat(getClusterVersion(cli.runJson("upgrade", "finalize"))).isEqualTo(NEW_VERSION);
        assertThat(runUntilExit(OLD_VERSION, "c1"))
                .contains("The cluster has cluster version " + NEW_VERSION)
                .doesNotContain("\tat ");
        installBuild(NEW_VERSION, "c1");
        assertUntouchedByBuild(OLD_VERSION, "c1", "a finalized upgrade cannot be rolled back");
        installBuild(NEW_VERSION, "c1");
        assertThat(getClusterVersion(cli.runJson("upgrade", "finalize"))).isEqualTo(NEW_VERSION);
    }

    private Cli.Output runMail(int runIndex) {
        return cli.runJson(
                "bench",
                "mail",
                "--groups=30",
                "--median-messages=5",
                "--rate=100",
                "--warmup=0",
                runIndex == 0 ? "--duration=1" : "--duration=10",
                "--group-prefix=run" + runIndex + "-");
    }

    private void selectBuild(int highestVersion) throws IOException {
        Path resource = directory.resolve("build").resolve(SupportedVersions.RESOURCE_NAME);
        MoreFiles.createParentDirectories(resource);
        Files.writeString(resource, String.valueOf(highestVersion));
    }

    private void installBuild(int highestVersion, String nodeName) throws IOException, InterruptedException {
        cluster.stopNodes(List.of(nodeName));
        selectBuild(highestVersion);
        cluster.restartNodes(List.of(nodeName));
        cluster.awaitReady();
    }

    private void assertUntouchedByBuild(int highestVersion, String nodeName, String expectedMessage)
            throws IOException, InterruptedException {
        cluster.stopNodes(List.of(nodeName));
        Map<Path, String> expectedFiles = describeFiles(cluster.getDataDirectory(nodeName));
        assertThat(runUntilExit(highestVersion, nodeName)).contains(expectedMessage);
        assertThat(describeFiles(cluster.getDataDirectory(nodeName))).isEqualTo(expectedFiles);
    }

    /** Returns what the node has logged. */
    private String runUntilExit(int highestVersion, String nodeName) throws IOException, InterruptedException {
        int previousLength = Files.readString(cluster.getLogFile(nodeName)).length();
        selectBuild(highestVersion);
        cluster.restartNodes(List.of(nodeName));
        while (cluster.findPid(nodeName).isPresent()) {
            Thread.sleep(50);
        }
        return Files.readString(cluster.getLogFile(nodeName)).substring(previousLength);
    }

    private static Map<Path, String> describeFiles(Path root) throws IOException {
        Map<Path, String> descriptions = new TreeMap<>();
        for (Path path : MoreFiles.fileTraverser().breadthFirst(root)) {
            descriptions.put(
                    path,
                    Files.getLastModifiedTime(path)
                            + (Files.isRegularFile(path) && Files.size(path) < 1 << 20
                                    ? " " + MoreFiles.asByteSource(path).hash(Hashing.crc32c())
                                    : ""));
        }
        return descriptions;
    }

    private static int getClusterVersion(Cli.Output output) {
        return output.requireSuccess().get("cluster_version").getAsInt();
    }
}
