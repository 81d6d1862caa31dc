package io.kopra.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Key;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.StreamedValue;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Writes;
import io.kopra.cli.Cli;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.server.config.NodeConfig;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The data commands, their limits, and the life cycle of a cluster's processes. The tests share one node. */
@Timeout(120)
@Tag("multi-process")
class SingleSiteTest {
    @TempDir
    static Path directory;

    private static OwnedCluster owner;
    private static LocalCluster cluster;
    private static Cli client;
    private static Cli operator;

    @BeforeAll
    static void startCluster() throws Exception {
        owner = OwnedCluster.startCluster(directory.resolve("with space"), TestClusters.createOptions(1));
        cluster = owner.getCluster();
        client = Cli.createWithArguments("--config", cluster.getClientConfigFile(), "--timeout", 60);
        operator = Cli.createWithArguments("--directory", cluster.getDirectory());
    }

    @AfterAll
    static void stopCluster() throws IOException {
        owner.close();
    }

    @Test
    void writesReadsAndDeletesText() {
        String value = "@file ${env:HOME} \"é\" \uD83D\uDCEC\n\u001b[0m";
        JsonObject write = client.runJson("put", "text", "clé", value).requireSuccess();

        assertThat(write.get("outcome").getAsString()).isEqualTo("committed");
        long position = write.get("position").getAsLong();
        assertThat(position).isEqualTo(1);
        assertThat(client.runJson("get", "text", "clé")
                        .requireSuccess()
                        .get("value")
                        .getAsString())
                .isEqualTo(value);
        assertThat(client.runText("get", "text", "clé").text()).endsWith("\\x0a\\x1b[0m\n");
        JsonObject deletion = client.runJson("delete", "text", "clé").requireSuccess();
        assertThat(client.runJson("get", "text", "clé").text())
                .isEqualTo("{\"position\":" + (position + 1) + ",\"history_id\":" + deletion.get("history_id")
                        + ",\"reset_token\":\"0000000000000000\",\"value\":null}\n");
    }

    @Test
    void resolvesACommitByItsIdAlone() throws IOException {
        Duration timeout = Duration.ofSeconds(60);
        Key key = Key.fromText("key");
        try (KopraClient library = new KopraClient(cluster.loadClientConfig("a"))) {
            CommitOutcome committed = library.runTransaction("resolved", timeout, writes -> writes.putLong(key, 1))
                    .requireCommitted();
            assertThat(library.resolveCommit("resolved", committed.transactionId(), timeout))
                    .isEqualTo(committed);

            TransactionId delayedId = TransactionId.generateId(System.currentTimeMillis());
            CommitOutcome refused = library.resolveCommit("resolved", delayedId, timeout);
            CommitRequest delayedCopy = CommitRequest.newBuilder()
                    .setTransactionId(delayedId.bytes())
                    .setWrites(Writes.newBuilder().addMutations(Mutations.createDelete(key.bytes())))
                    .build();

            assertThat(refused).isInstanceOf(CommitOutcome.Refused.class);
            assertThat(library.executeCommit("resolved", delayedCopy, timeout)).isEqualTo(refused);
        }
    }

    @Test
    void remembersACommitThatWroteNothingWithoutAPosition() throws IOException {
        Duration timeout = Duration.ofSeconds(60);
        Key key = Key.fromText("contact");
        ConditionalWrite.Builder deletion = new ConditionalWriteBuilder().requireAbsent(key).build().toBuilder();
        deletion.addElseStepsBuilder().getMutationBuilder().setDelete(key.bytes());
        ConditionalWrite put =
                new ConditionalWriteBuilder().putValue(key, key.bytes()).build();
        try (KopraClient library = new KopraClient(cluster.loadClientConfig("a"))) {
            CommitOutcome.Committed first = library.commitConditionalWrite("writeless", deletion.build(), timeout)
                    .requireCommitted();
            assertThat(first.position()).isZero();
            assertThat(client.runText("group", "list", "--prefix=writeless").text())
                    .isBlank();
            long position = library.commitConditionalWrite("writeless", put, timeout)
                    .requireCommitted()
                    .position();

            assertThat(library.resolveCommit("writeless", first.transactionId(), timeout))
                    .isEqualTo(first);
            CommitRequest repeat = CommitRequest.newBuilder()
                    .setTransactionId(first.transactionId().bytes())
                    .setConditionalWrite(deletion)
                    .build();
            assertThat(library.executeCommit("writeless", repeat, timeout)).isEqualTo(first);

            assertThat(library.commitConditionalWrite("writeless", ConditionalWrite.getDefaultInstance(), timeout)
                            .requireCommitted()
                            .position())
                    .isEqualTo(position);
            library.commitConditionalWrite("writeless", put, timeout).requireCommitted();
            assertThat(client.runText("watch", "writeless", "--after-position=0", "--count=2")
                            .text()
                            .lines())
                    .extracting(line -> Long.valueOf(line.substring(0, line.indexOf('\t'))))
                    .containsExactly(position, position + 1);
        }
    }

    @Test
    void executesANamedIdWhoseProcedureWasMissing() throws IOException {
        Duration timeout = Duration.ofSeconds(60);
        CommitRequest.Builder commit = CommitRequest.newBuilder()
                .setTransactionId(TransactionId.fromName("delivery").bytes());
        commit.getProcedureCallBuilder().setName("missing");
        try (KopraClient library = new KopraClient(cluster.loadClientConfig("a"))) {
            for (int callIndex = 0; callIndex < 2; callIndex++) {
                assertThat(library.executeCommit("retryable", commit.build(), timeout))
                        .isInstanceOf(CommitOutcome.Refused.class);
            }

            commit.setConditionalWrite(new ConditionalWriteBuilder()
                    .addLong(Key.fromText("count"), 1)
                    .build());
            CommitOutcome outcome =
                    library.executeCommit("retryable", commit.build(), timeout).requireCommitted();

            assertThat(library.executeCommit("retryable", commit.build(), timeout))
                    .isEqualTo(outcome);
        }
    }

    @Test
    void slowTransactionCommitsBesideASequentialWriter() throws IOException {
        Duration timeout = Duration.ofSeconds(20);
        Key key = Key.fromText("count");
        ConditionalWrite increment =
                new ConditionalWriteBuilder().addLong(key, 1).build();
        AtomicBoolean isFinished = new AtomicBoolean();
        try (KopraClient library = new KopraClient(cluster.loadClientConfig("a"))) {
            CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
                while (!isFinished.get()) {
                    library.commitConditionalWrite("slow", increment, timeout).requireCommitted();
                }
            });

            CommitOutcome outcome = library.runTransaction("slow", timeout, transaction -> {
                for (int index = 0; index < 2; index++) {
                    transaction.addLong(Key.fromElements(index), 1);
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
                }
            });

            isFinished.set(true);
            writer.join();
            assertThat(outcome).isInstanceOf(CommitOutcome.Committed.class);
        }
    }

    @Test
    void streamsAValueThatOnlyAnUnfilteredWatchReceives() throws IOException {
        Duration timeout = Duration.ofSeconds(60);
        Key key = Key.fromText("attachment");
        byte[] content = new byte[5 * StreamedValue.CHUNK_BYTES + 1];
        new Random(1).nextBytes(content);
        try (KopraClient library = new KopraClient(cluster.loadClientConfig("a"))) {
            StreamedValue value = library.uploadValue("streamed", new ByteArrayInputStream(content), timeout);
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            assertThat(library.downloadValue("streamed", key, ReadMode.CURRENT, output, timeout))
                    .isFalse();

            long position = library.runTransaction("streamed", timeout, writes -> value.attachValue(writes, key))
                    .requireCommitted()
                    .position();

            assertThat(library.runTransaction("streamed-other", timeout, writes -> value.attachValue(writes, key)))
                    .isInstanceOf(CommitOutcome.Refused.class);
            assertThat(library.commitConditionalWrite(
                            "streamed", StreamedValue.createUploadDeletion(value.uploadId()), timeout))
                    .isInstanceOf(CommitOutcome.Refused.class);
            assertThat(library.downloadValue("streamed", key, ReadMode.CURRENT, output, timeout))
                    .isTrue();
            assertThat(output.toByteArray()).isEqualTo(content);
            assertThat(client.runText("watch", "streamed", "--after-position=0", "--count=1", "--prefix=att")
                            .text())
                    .startsWith(position + "\tput\tattachment");
            assertThat(client.runText("watch", "streamed", "--after-position=0", "--count=1", "--positions-only")
                            .text())
                    .isEqualTo(position + "\n");

            Key copyKey = Key.fromText("copy");
            library.runTransaction("streamed", timeout, writes -> writes.putValue(copyKey, writes.getValue(key)))
                    .requireCommitted();
            library.runTransaction("streamed", timeout, writes -> StreamedValue.deleteValue(writes, key))
                    .requireCommitted();
            output.reset();
            library.downloadValue("streamed", copyKey, ReadMode.CURRENT, output, timeout);
            assertThat(output.toByteArray()).isEqualTo(content);
            client.runText("delete", "streamed", "copy");
            InputStream closedInput = InputStream.nullInputStream();
            closedInput.close();
            assertThatIOException()
                    .isThrownBy(() -> library.uploadValue(
                            "streamed",
                            new SequenceInputStream(new ByteArrayInputStream(content), closedInput),
                            timeout));
            assertThat(client.runText("scan", "streamed").text()).isEmpty();
        }
    }

    @Test
    void describesSizeConflictsAndDeletionAndListsDeadLetters() throws Exception {
        client.runJson("put", "described", "key", "value").requireSuccess();
        JsonObject group;
        do {
            client.runJson("put", "described", "key", "stale", "--base-position", 0)
                    .requireError(1, "STALE_POSITION");
            group = client.runJson("group", "describe", "described").requireSuccess();
        } while (group.get("conflicts_per_second").getAsInt() == 0
                || group.get("requests_per_second").getAsInt() == 0);
        assertThat(group.get("size")).hasToString("{\"row_count\":1,\"byte_count\":8,\"is_lower_bound\":false}");

        client.runJson("group", "delete", "described").requireSuccess();
        try (KopraClient library = new KopraClient(cluster.loadClientConfig("a"))) {
            library.runTransaction(
                            "sender",
                            Duration.ofSeconds(60),
                            writes -> writes.enqueueCall("described", "absent", ByteString.EMPTY))
                    .requireCommitted();
        }

        client.waitUntil(list -> list.toString().contains("\"group_id\":\"described\""), "dead-letter", "list");
        assertThat(client.runJson("status")
                        .requireSuccess()
                        .get("dead_letter_count")
                        .getAsInt())
                .isPositive();
        assertThat(client.runText("group", "describe", "described").text())
                .contains("is deleted", "0 bytes in 0 rows", "1 dead letters");
    }

    @Test
    void scansRangesAndBinaryRows() {
        Stream.of("a1", "a2", "a3", "b1")
                .forEach(key -> client.runJson("put", "scan", key, "v").requireSuccess());
        long position = client.runJson("put", "scan", "ff", "fe00", "--hex")
                .requireSuccess()
                .get("position")
                .getAsLong();

        assertThat(client.runText("scan", "scan", "--prefix", "a", "--after", "a1")
                        .text())
                .isEqualTo("a2\tv\na3\tv\n");
        String version = position + ",\"history_id\":"
                + client.runJson("get", "scan", "a1").requireSuccess().get("history_id")
                + ",\"reset_token\":\"0000000000000000\"";
        assertThat(client.runJson("scan", "scan", "--prefix", "a", "--after", "b")
                        .text())
                .isEqualTo("{\"position\":" + version + ",\"rows\":[],\"has_more\":false}\n");
        assertThat(client.runJson("scan", "scan", "--limit", 1).text())
                .isEqualTo("{\"position\":" + version
                        + ",\"rows\":[{\"key\":\"a1\",\"value\":\"v\"}],\"has_more\":true}\n");
        assertThat(client.runJson("scan", "scan", "--after", "b1").text()).contains("\"value_hex\":\"fe00\"");
    }

    @Test
    void commitsOnAPositionOnlyWithItsHistoryId() {
        String historyId = client.runJson("put", "paired", "k", "1")
                .requireSuccess()
                .get("history_id")
                .getAsString();

        client.runJson("put", "paired", "k", "2", "--base-position", 1).requireError(2, "USAGE", "--history-id");
        client.runJson("put", "paired", "k", "2", "--base-position", 1, "--history-id", "xyz")
                .requireError(2, "USAGE", "16 hex digits");
        client.runJson("put", "paired", "k", "2", "--base-position", 1, "--history-id", "0123456789abcdef")
                .requireError(1, "STALE_POSITION");
        JsonObject write = client.runJson("put", "paired", "k", "2", "--base-position", 1, "--history-id", historyId)
                .requireSuccess();

        assertThat(client.runJson("watch", "paired", "--after-position", 1, "--history-id", historyId, "--count", 1)
                        .requireSuccess()
                        .get("history_id"))
                .isEqualTo(write.get("history_id"));
    }

    @Test
    void refusesAStalePositionAndDeduplicatesAnId() {
        JsonObject first = client.runJson("put", "once", "k", "1", "--base-position", 0, "--transaction-id", "id-1")
                .requireSuccess();

        assertThat(client.runJson("put", "once", "k", "2", "--base-position", 0)
                        .requireError(1, "STALE_POSITION")
                        .get("outcome")
                        .getAsString())
                .isEqualTo("refused");
        assertThat(client.runJson("put", "once", "k", "1", "--base-position", 0, "--transaction-id", "id-1")
                        .requireSuccess())
                .isEqualTo(first);
    }

    @Test
    void acceptsEachLimitAndRefusesOneByteMore() throws IOException {
        Path valueFile = Files.write(directory.resolve("value"), new byte[Limits.MAX_VALUE_BYTES]);
        String groupId = "g".repeat(Limits.MAX_GROUP_ID_BYTES);
        String key = "k".repeat(Limits.MAX_KEY_BYTES);

        client.runJson("put", groupId, key, "--value-file", valueFile).requireSuccess();
        client.runJson("put", groupId + "g", "k", "v").requireError(1, "LIMIT_EXCEEDED", "257");
        client.runJson("put", "limits", key + "k", "v").requireError(1, "LIMIT_EXCEEDED", "4097");
        client.runJson("get", "limits", key + "k").requireError(1, "LIMIT_EXCEEDED", "4097");
        Files.write(valueFile, new byte[Limits.MAX_VALUE_BYTES + 1]);
        client.runJson("put", "limits", "k", "--value-file", valueFile).requireError(1, "LIMIT_EXCEEDED", "1048577");
        Files.write(valueFile, new byte[Limits.MAX_TRANSACTION_BYTES + 1]);
        client.runJson("call", "limits", "name", "--argument-file", valueFile).requireError(1, "LIMIT_EXCEEDED");
    }

    @Test
    void listsAndDeletesGroups() {
        client.runJson("put", "list/1", "k", "v").requireSuccess();
        client.runJson("put", "list/2", "k", "v").requireSuccess();
        client.runJson("group", "delete", "list/1").requireSuccess();

        assertThat(client.runText("group", "list", "--prefix", "list/").text()).isEqualTo("list/2\n");
        assertThat(client.runText("scan", "list/1").text()).isEmpty();
    }

    @Test
    void listsReplaysAndDiscardsADeadLetter() throws InterruptedException {
        QueueMessage.Builder message = QueueMessage.newBuilder()
                .addReceiverGroupIds("receiver")
                .setConditionalWrite(new ConditionalWriteBuilder()
                        .requireValue(Key.fromText("absent"), ByteString.EMPTY)
                        .build());
        try (KopraClient sender = new KopraClient(cluster.loadClientConfig("a"))) {
            sender.commitWrites(
                            "sender", Writes.newBuilder().addMessages(message).build(), Duration.ofSeconds(60))
                    .requireCommitted();
        }
        client.runJson("call", "receiver", "absent").requireError(1, "PROCEDURE_FAILED", "absent");

        JsonObject page = client.waitUntil(
                json -> !json.getAsJsonArray("dead_letters").isEmpty(), "dead-letter", "list", "receiver");
        String id = page.getAsJsonArray("dead_letters")
                .get(0)
                .getAsJsonObject()
                .get("id")
                .getAsString();
        client.runJson("dead-letter", "replay", "receiver", id).requireError(1, "CONDITION_FAILED");
        client.runJson("dead-letter", "discard", "receiver", id).requireSuccess();
        assertThat(client.runJson("dead-letter", "list", "receiver")
                        .requireSuccess()
                        .getAsJsonArray("dead_letters"))
                .isEmpty();
    }

    @Test
    void secondProcessOnTheSameDirectoryOrPortHarmsNothing() throws Exception {
        Path configFile = cluster.getNodeConfigFile("a1");
        Path otherConfigFile = Files.writeString(
                configFile.resolveSibling("other.yaml"),
                Files.readString(configFile).replaceFirst("data_directory: .*", "data_directory: other"));

        TestClusters.runNode(configFile).requireError(1, "IO_ERROR", "in use");
        TestClusters.runNode(otherConfigFile).requireError(1, "IO_ERROR", "in use");
        client.runJson("put", "unharmed", "k", "v").requireSuccess();
    }

    @Test
    void refusesUnknownTargetsAndAnotherShape() {
        operator.runJson("cluster", "kill", "a", "b").requireError(2, "USAGE", "'b'");
        operator.runJson("cluster", "partition", "a", "a").requireError(2, "USAGE", "two sides");
        operator.runJson("cluster", "start", "--sites", 3).requireError(1, "CLUSTER_MISMATCH", "--sites");
        client.runJson("status", "--site", "z").requireError(2, "USAGE", "'z'");
        client.runJson("status").requireSuccess();
    }

    @Test
    void reopensItsDataAfterAnotherProgramTookItsPort() throws Exception {
        client.runJson("put", "reopened", "k", "v").requireSuccess();
        int port =
                new ClusterDirectory(cluster.getDirectory()).readState().ports().basePort() + 1;
        operator.runJson("cluster", "stop").requireSuccess();
        assertThat(cluster.findPid("a1")).isEmpty();

        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            operator.runJson("cluster", "start").requireSuccess();
            assertThat(client.runText("get", "reopened", "k").text()).isEqualTo("v\n");
        }
    }

    @Test
    void doesNotSignalAnotherProcessWithTheRecordedPid() throws Exception {
        ManagedProcess node = new ClusterDirectory(cluster.getDirectory()).getProcess("a1");
        String earlierIdentity =
                Files.readString(node.identityFile()).replaceFirst("\"start_ticks\":\"\\d+", "\"start_ticks\":\"1");
        Path identityFile = Files.writeString(directory.resolve("earlier.json"), earlierIdentity);

        new ManagedProcess("earlier", identityFile, node.logFile()).sendSignal(ManagedProcess.Signal.KILL);

        client.runJson("put", "alive", "k", "v").requireSuccess();
    }

    @Test
    void pausedClusterEndsWithItsKilledOwnerAndItsDataFitsNoOtherCluster() throws Exception {
        LocalCluster otherCluster = new LocalCluster(directory.resolve("other"));
        Process otherOwner =
                TestClusters.startJava(Owner.class, otherCluster.getDirectory().toString());
        try {
            assertThat(otherOwner.inputReader(StandardCharsets.UTF_8).readLine())
                    .isEqualTo("ready");
            otherCluster.pauseNodes(List.of("a"));
        } finally {
            otherOwner.destroyForcibly();
        }

        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        for (String name : List.of("a1", "proxy")) {
            assertThat(new ClusterDirectory(otherCluster.getDirectory())
                            .getProcess(name)
                            .awaitExit(deadlineNanos))
                    .as(name)
                    .isTrue();
        }
        NodeConfig otherConfig = NodeConfig.loadFile(otherCluster.getNodeConfigFile("a1"));
        Path mixedConfigFile = directory.resolve("mixed.yaml");
        // The address on which the node listens: an earlier one is free, so the other cluster may have taken it.
        String address =
                NodeConfig.loadFile(cluster.getNodeConfigFile("a1")).network().listenAddress();
        NodeConfig.newBuilder("a1", address, otherCluster.getDataDirectory("a1"))
                .setListenAddress(otherConfig.network().listenAddress())
                .setTls(NodeConfig.loadFile(cluster.getNodeConfigFile("a1"))
                        .network()
                        .tls())
                .build()
                .writeFile(mixedConfigFile);
        TestClusters.runNode(mixedConfigFile)
                .requireError(
                        1,
                        "IO_ERROR",
                        otherCluster.getAddress(otherCluster.getNodes().getFirst()));
    }

    /** Owns a cluster until it is killed, or until the test's JVM closes its standard input. */
    static final class Owner {
        public static void main(String[] arguments) throws Exception {
            try (OwnedCluster _ = OwnedCluster.startCluster(Path.of(arguments[0]), TestClusters.createOptions(1))) {
                System.out.println("ready");
                System.in.readAllBytes();
            }
        }
    }
}
