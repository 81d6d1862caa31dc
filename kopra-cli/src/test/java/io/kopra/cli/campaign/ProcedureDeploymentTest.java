package io.kopra.cli.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.cli.Cli;
import io.kopra.cli.cluster.LocalCluster;
import io.kopra.cli.cluster.OwnedCluster;
import io.kopra.cli.cluster.TestClusters;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.server.procedure.JarStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("multi-process")
class ProcedureDeploymentTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String NAME = ProcedureJars.PROCEDURE_NAME;
    private static final String GROUP_ID = "receiver";

    @TempDir
    Path directory = Path.of("");

    @Test
    void deploysRefusesRollsBackAndRestores() throws Exception {
        Path repository = directory.resolve("repository");
        String backupId;
        Path secondJar = compileJar(NAME, "", 2);
        try (OwnedCluster owner =
                        OwnedCluster.startCluster(directory.resolve("source"), TestClusters.createOptions(3));
                KopraClient client = new KopraClient(owner.getCluster().loadClientConfig("a"))) {
            LocalCluster cluster = owner.getCluster();
            Cli cli = Cli.createWithArguments("--config", cluster.getClientConfigFile(), "--timeout", 60);
            cli.runJson("procedure", "rollback").requireError(1, "NOT_FOUND");
            String failingThread = "new Thread(() -> { throw new IllegalStateException(); }).start();";
            cli.runJson("procedure", "deploy", compileJar(NAME, failingThread, 1))
                    .requireSuccess();
            waitUntilActive(cli, 1, 0);
            assertThat(callProcedure(client)).isEqualTo(1);

            checkRefusals(cli);
            Path refusedJar = compileJar("other", "", 9);
            cli.runJson("procedure", "deploy", refusedJar).requireError(1, "PROCEDURE_REMOVED", NAME);
            assertThat(isStored(client, refusedJar)).isTrue();
            waitUntilActive(cli, 1, 0);
            assertThat(callProcedure(client)).isEqualTo(1);

            cluster.killNodes(List.of("a"));
            cli.runJson("procedure", "deploy", secondJar).requireSuccess();
            waitUntilActive(cli, 2, 1);
            assertThat(callProcedure(client)).isEqualTo(2);
            assertThat(isStored(client, refusedJar)).isFalse();
            checkHomeWithoutTheJar(cluster, cli, client);

            assertThat(cli.runJson("status")
                            .requireSuccess()
                            .get("last_backup_age_seconds")
                            .isJsonNull())
                    .isTrue();
            backupId = cli.runJson("backup", "create", "--repository", repository)
                    .requireSuccess()
                    .get("backup_id")
                    .getAsString();
            JsonObject status = cli.runJson("status").requireSuccess();
            assertThat(status.get("last_backup_age_seconds").getAsLong()).isBetween(0L, 600L);
            assertThat(status.get("procedure_version").getAsInt()).isEqualTo(2);

            Cli.Output rollback = cli.runText("procedure", "rollback");
            assertThat(rollback.exitStatus()).isZero();
            assertThat(rollback.errorText())
                    .contains("repeat it only with --to 1")
                    .doesNotContain("safe");
            cli.runJson("procedure", "rollback", "--to", 1).requireSuccess();
            waitUntilActive(cli, 1, 0);
            assertThat(callProcedure(client)).isEqualTo(1);
            cli.runJson("procedure", "rollback").requireError(1, "PROCEDURE_REMOVED", NAME);
            cli.runJson("procedure", "rollback", "--allow-removal").requireSuccess();
            waitUntilActive(cli, 0, 0);
            assertThat(client.callProcedure(GROUP_ID, NAME, ByteString.EMPTY, TIMEOUT))
                    .isInstanceOf(CommitOutcome.Refused.class);
        }
        try (OwnedCluster owner =
                        OwnedCluster.startCluster(directory.resolve("target"), TestClusters.createOptions(1));
                KopraClient client = new KopraClient(owner.getCluster().loadClientConfig("a"))) {
            Cli cli = Cli.createWithArguments("--config", owner.getCluster().getClientConfigFile(), "--timeout", 60);
            cli.runJson("backup", "restore", "--all", "--repository", repository, "--backup", backupId)
                    .requireSuccess();
            assertThat(callProcedure(client)).isEqualTo(2);
            checkRepairOfDamagedJar(owner.getCluster(), cli, client, secondJar);
        }
    }

    private static void checkRepairOfDamagedJar(LocalCluster cluster, Cli cli, KopraClient client, Path jar)
            throws Exception {
        client.runTransaction(getJarGroupId(jar), TIMEOUT, transaction -> transaction.putLong(Key.fromElements(0L), 0))
                .requireCommitted();
        cluster.killNodes(List.of("a"));
        MoreFiles.deleteRecursively(
                cluster.getDataDirectory("a1").resolve("procedures/deployed"), RecursiveDeleteOption.ALLOW_INSECURE);
        cluster.restartNodes(List.of("a"));
        cli.waitUntil(json -> json.toString().contains("deploy that jar again"), "status");

        cli.runJson("procedure", "deploy", jar).requireSuccess();
        assertThat(callProcedure(client)).isEqualTo(2);
    }

    private void checkRefusals(Cli cli) throws IOException {
        cli.runJson("procedure", "deploy", Files.writeString(directory.resolve("text.jar"), "text"))
                .requireError(1, "INVALID_JAR", "text.jar");
        cli.runJson("procedure", "deploy", compileJar(NAME, "Integer.parseInt(\"no digits\");", 9))
                .requireError(1, "INVALID_JAR", "no digits");
        cli.runJson("procedure", "deploy", compileJar(NAME, "java.util.Objects.requireNonNull(new byte[80 << 20]);", 9))
                .requireError(1, "INVALID_JAR", "OutOfMemoryError");
        String exitingInitializer = """
                try {
                    Runtime.class.getMethod("halt", int.class).invoke(Runtime.getRuntime(), 9);
                } catch (ReflectiveOperationException e) {}
                """;
        cli.runJson("procedure", "deploy", compileJar(NAME, exitingInitializer, 9))
                .requireError(1, "INVALID_JAR", "exited");
    }

    private static boolean isStored(KopraClient client, Path jar) throws IOException {
        return client.getValue(getJarGroupId(jar), Key.fromElements(0L), ReadMode.CURRENT, TIMEOUT)
                        .value()
                != null;
    }

    private static String getJarGroupId(Path jar) throws IOException {
        return JarStore.getGroupId(
                Hashing.sha256().hashBytes(Files.readAllBytes(jar)).toString());
    }

    /** A file in place of its directory keeps the group's home from fetching version 2. */
    private static void checkHomeWithoutTheJar(LocalCluster cluster, Cli cli, KopraClient client) throws Exception {
        Path jarDirectory = cluster.getDataDirectory("a1").resolve("procedures/deployed");
        Files.move(jarDirectory, jarDirectory.resolveSibling("moved"));
        Files.createFile(jarDirectory);
        cluster.restartNodes(List.of("a"));
        assertThat(cli.waitUntilFullyReplicated().toString()).contains("has not loaded version 2");

        long expectedCount = readCounter(client, "count") + 2;
        assertThat(callProcedure(client)).isEqualTo(2);
        client.runTransaction(
                        "sender", TIMEOUT, transaction -> transaction.enqueueCall(GROUP_ID, NAME, ByteString.EMPTY))
                .requireCommitted();
        while (readCounter(client, "count") != expectedCount) {
            assertThat(client.listDeadLetters(GROUP_ID, ByteString.EMPTY, TIMEOUT)
                            .entries())
                    .isEmpty();
            Thread.sleep(100);
        }

        Files.delete(jarDirectory);
        waitUntilActive(cli, 2, 0);
    }

    private Path compileJar(String procedureName, String initializer, int version) throws IOException {
        return ProcedureJars.compileJar(
                Files.createTempDirectory(directory, "jar"), procedureName, initializer, """
                transaction.putLong(Key.fromText("version"), %d);
                transaction.addLong(Key.fromText("count"), 1);
                """.formatted(version));
    }

    private static void waitUntilActive(Cli cli, int expectedVersion, int expectedPendingCount)
            throws InterruptedException {
        JsonObject listing = cli.waitUntil(
                json -> json.getAsJsonArray("pending_nodes").size() == expectedPendingCount, "procedure", "list");
        assertThat(listing.get("active_version").getAsInt()).isEqualTo(expectedVersion);
    }

    /** Returns the version that has run. */
    private static long callProcedure(KopraClient client) {
        client.callProcedure(GROUP_ID, NAME, ByteString.EMPTY, TIMEOUT).requireCommitted();
        return readCounter(client, "version");
    }

    private static long readCounter(KopraClient client, String key) {
        return Counters.decodeCounter(client.getValue(GROUP_ID, Key.fromText(key), ReadMode.CURRENT, TIMEOUT)
                .value());
    }
}
